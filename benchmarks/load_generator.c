// Open-loop HTTP load generator for /v1/recommendations. benchmarks/request_load.py compiles and runs it.
//
// Requests arrive as a Poisson process, and latency counts from the scheduled arrival. A request is repeated on
// another endpoint when its connection fails, or when its endpoint is silent for both FAILOVER_MS and 1.5 times the
// median latency. The first response counts.
// Every response is validated. Output: one JSON line per second of the schedule, and sampled response bodies.
//
// These options imitate the client library:
//   --retry       Repeat a request that got 503 on another endpoint, up to MAX_ATTEMPTS and the retry budget.
//   --route       Prefer the endpoints whose /readyz lists the user's slot.
// Other options:
//   --categories N  Each item of a response to filter=category:K must be a number that is K modulo N.
//   --least-busy  Choose the endpoint with the fewest outstanding requests, as a load balancer does, not a random one.
//   --start-time T  Start the schedule at the Unix time T.
//   --preconnect  Open a third of the connections during the ramp, as a long-running load balancer would have.
//   --pipeline N  Allow N outstanding requests on a connection.
//   --poll-us N   Sleep for N microseconds when no socket is ready.
#define _GNU_SOURCE
#include <errno.h>
#include <getopt.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { ITEM_COUNT = 200, BUFFER_SIZE = 1 << 16, BUCKET_COUNT = 512, SAMPLES_PER_SECOND = 5, MAX_ENDPOINTS = 512 };
enum { MAX_ATTEMPTS = 4, MAX_REQUEST_SIZE = 1024, SLOW_MILLISECONDS = 50 };
enum { CORRECT, DEGRADED, STALE, REFUSED, INVALID, VERSION_DECREASED, TIMED_OUT, OUTCOME_COUNT };
static const char *OUTCOME_NAMES[] = {"correct", "degraded", "stale", "refused", "invalid", "version_decreased", "timed_out"};
static const double TIMEOUT = 2.0, PROBE_INTERVAL = 0.25, ROUTE_INTERVAL = 5.0, AVOID_SECONDS = 0.02;
static const double CHECK_INTERVAL = 0.5;  // Of the readiness checks in deploy/haproxy.cfg.
static const double DEGRADED_AVOID_SECONDS = 0.5;
// As in coengage.core.retry_budget.
static const double RETRIES_PER_READ = 0.1, RETRY_DECAY_SECONDS = 20, RESERVED_RETRY_COUNT = 100;
static const double FIRST_BUCKET_SECONDS = 1e-5, BUCKET_RATIO = 1.03;

typedef struct Connection Connection;

typedef struct {
    struct addrinfo *address;
    Connection *connections, *probe_connection, **available;  // `available` is a stack of those that aren't full.
    int available_count, outstanding_count, first_slot, end_slot;
    bool is_down, is_silent;
    double progressed_at, probed_at, avoided_until, degraded_until;
} Endpoint;

typedef struct Request {
    double scheduled_at;
    long target_index;
    int attempt_count, reference_count;  // Each outstanding attempt and the queue hold a reference.
    bool is_finished;
    Endpoint *first_endpoint, *last_endpoint;
    struct Request *next;  // In the queue.
} Request;

typedef struct {
    Request *request;  // NULL for a probe.
    long min_version;  // The highest version received before the attempt was sent.
} Attempt;

struct Connection {
    Endpoint *endpoint;
    int descriptor, received_size, unsent_size, first_attempt, attempt_count;
    bool is_connected;
    Attempt *attempts;  // A ring buffer of `pipeline_depth` elements.
    char *input, *output;
};

typedef struct {
    long outcomes[OUTCOME_COUNT], latencies[BUCKET_COUNT], failover_count, retry_count, version;
    int slow_counts[MAX_ENDPOINTS];  // Requests that took over SLOW_MILLISECONDS, by their first endpoint.
    double refusal_seconds;
} Window;

static Endpoint endpoints[MAX_ENDPOINTS];
static int endpoint_count, connections_per_endpoint, epoll_descriptor, pipeline_depth = 1, is_retrying, is_routing;
static int poll_microseconds = 50, is_preconnecting, is_least_busy, category_count;
static char **targets;
static const char *api_key;
static long target_count, highest_version, unfinished_count;
static Request *queued_requests;
static Window *windows;
static double start_time, ramp_seconds, next_sample_time, retry_balance, median_latency = 0.01;

static double get_elapsed_seconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9 - start_time;
}

static void record_outcome(Request *request, int outcome) {
    Window *window = &windows[(int)request->scheduled_at];
    double latency = get_elapsed_seconds() - request->scheduled_at;
    double bucket = ceil(log(latency / FIRST_BUCKET_SECONDS) / log(BUCKET_RATIO));
    if (outcome == REFUSED) window->refusal_seconds += latency;
    else window->latencies[(int)fmin(fmax(bucket, 0), BUCKET_COUNT - 1)]++;
    median_latency *= latency > median_latency ? 1.002 : 1 / 1.002;
    if (1e3 * latency > SLOW_MILLISECONDS && request->first_endpoint) window->slow_counts[request->first_endpoint - endpoints]++;
    window->outcomes[outcome]++;
    window->version = highest_version;
    request->is_finished = true;
    unfinished_count--;
}

// Returns the length of the JSON array that follows `key`. The IDs must contain no comma or bracket.
static int count_elements(const char *body, const char *key) {
    const char *start = strstr(body, key), *end = start ? strchr(start, ']') : NULL;
    if (!end) return 0;
    int count = 1;
    for (long index = 0; index < end - start; index++) count += start[index] == ',';
    return count;
}

static bool obeys_filter(const char *target, const char *body) {
    const char *filter = category_count ? strstr(target, "filter=category:") : NULL;
    if (!filter) return true;
    int category = atoi(strchr(filter, ':') + 1);
    for (char *separator = strchr(strstr(body, "\"items\":["), '['); *separator != ']'; separator++)
        if (strtol(separator + 2, &separator, 10) % category_count != category || *separator != '"') return false;
    return true;
}

static int validate_response(Attempt attempt, int status, const char *body) {
    if (status == 503) return REFUSED;
    const char *version_field = strstr(body, "\"version\":");
    if (status != 200 || !version_field || count_elements(body, "\"items\":[") != ITEM_COUNT ||
        count_elements(body, "\"scores\":[") != ITEM_COUNT || count_elements(body, "\"sources\":[") != ITEM_COUNT)
        return INVALID;
    if (!obeys_filter(targets[attempt.request->target_index], body)) return INVALID;
    long version = atol(strchr(version_field, ':') + 1);
    if (version < attempt.min_version) return VERSION_DECREASED;
    if (version > highest_version) highest_version = version;
    if (attempt.request->scheduled_at >= next_sample_time) {
        next_sample_time = attempt.request->scheduled_at + 1.0 / SAMPLES_PER_SECOND;
        printf("{\"target\":\"%s\",\"response\":%s}\n", targets[attempt.request->target_index], body);
    }
    if (!strstr(body, "\"stale\":false")) return STALE;
    return strstr(body, "\"pool_degraded\":false") ? CORRECT : DEGRADED;
}

// The slot of the user ID that ends `target`, as in coengage.core.ids.
static int compute_slot(const char *target) {
    const char *user_id = strrchr(target, '=') + 1;
    size_t length = strlen(user_id);
    uint64_t state = (length + 1) * 0x9E3779B97F4A7C15;
    for (size_t start = 0; start < length; start += 8) {
        uint64_t word = 0;
        memcpy(&word, user_id + start, length - start < 8 ? length - start : 8);
        state ^= word;
        state = (state ^ state >> 30) * 0xBF58476D1CE4E5B9;
        state = (state ^ state >> 27) * 0x94D049BB133111EB;
        state ^= state >> 31;
    }
    return state >> 56;
}

static void enqueue_request(Request *request) {
    request->reference_count++;
    request->next = queued_requests;
    queued_requests = request;
}

static void release_request(Request *request) {
    if (request && --request->reference_count == 0) free(request);
}

// Queues another attempt, unless the request already has one besides the caller's.
static void fail_over(Request *request) {
    if (!request || request->is_finished || request->reference_count > 1) return;
    windows[(int)request->scheduled_at].failover_count++;
    enqueue_request(request);
}

static Attempt pop_attempt(Connection *connection) {
    Endpoint *endpoint = connection->endpoint;
    Attempt attempt = connection->attempts[connection->first_attempt];
    connection->first_attempt = (connection->first_attempt + 1) % pipeline_depth;
    if (connection->attempt_count-- == pipeline_depth && attempt.request)
        endpoint->available[endpoint->available_count++] = connection;
    endpoint->outstanding_count -= attempt.request != NULL;
    return attempt;
}

static void close_connection(Connection *connection) {
    if (connection->descriptor >= 0) close(connection->descriptor);
    connection->descriptor = -1;
    connection->is_connected = false;
    connection->received_size = connection->unsent_size = 0;
    while (connection->attempt_count) {
        Request *request = pop_attempt(connection).request;
        fail_over(request);
        release_request(request);
    }
}

static void handle_connect_failure(Connection *connection) {
    connection->endpoint->is_down = true;
    close_connection(connection);
}

static void watch_connection(Connection *connection, int operation, int events) {
    epoll_ctl(epoll_descriptor, operation, connection->descriptor, &(struct epoll_event){events, {.ptr = connection}});
}

static void open_connection(Connection *connection) {
    const struct addrinfo *address = connection->endpoint->address;
    int descriptor = connection->descriptor = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    if (descriptor < 0) perror("socket"), exit(1);
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (connect(descriptor, address->ai_addr, address->ai_addrlen) && errno != EINPROGRESS)
        handle_connect_failure(connection);
    else watch_connection(connection, EPOLL_CTL_ADD, EPOLLOUT);
}

static void flush_output(Connection *connection) {
    int size = connection->unsent_size;
    connection->unsent_size = 0;
    if (send(connection->descriptor, connection->output, size, MSG_NOSIGNAL) != size) close_connection(connection);
}

static void send_attempt(Connection *connection, Request *request) {
    int index = (connection->first_attempt + connection->attempt_count++) % pipeline_depth;
    connection->attempts[index] = (Attempt){request, highest_version};
    connection->unsent_size +=
        sprintf(connection->output + connection->unsent_size, "GET %.600s HTTP/1.1\r\nHost: localhost\r\n%s%.300s%s\r\n",
                request ? targets[request->target_index] : "/readyz", api_key ? "Authorization: Bearer " : "",
                api_key ? api_key : "", api_key ? "\r\n" : "");
    if (connection->is_connected) flush_output(connection);
    else if (connection->descriptor < 0) open_connection(connection);
}

// A load balancer does not read pool_degraded.
static int get_cost(const Endpoint *endpoint, double now) {
    return (is_routing && endpoint->degraded_until > now) << 24 | endpoint->outstanding_count;
}

static Endpoint *select_cheaper(Endpoint *best, Endpoint *endpoint, double now) {
    return !best || get_cost(endpoint, now) < get_cost(best, now) ? endpoint : best;
}

// Returns the least busy owner of the user's slot, else a random healthy endpoint, else the least busy one or NULL.
static Endpoint *choose_endpoint(const Request *request, double now) {
    Endpoint *owner = NULL, *fallback = NULL, *least_busy = NULL, *healthy[MAX_ENDPOINTS];
    int healthy_count = 0, slot = is_routing ? compute_slot(targets[request->target_index]) : -1;
    for (int index = 0, rotation = lrand48() % endpoint_count; index < endpoint_count; index++) {
        Endpoint *endpoint = &endpoints[(rotation + index) % endpoint_count];
        if (endpoint->is_down || !endpoint->available_count) continue;
        fallback = select_cheaper(fallback, endpoint, now);
        if (endpoint == request->last_endpoint || endpoint->avoided_until > now) continue;
        if (!is_routing || endpoint->degraded_until <= now) healthy[healthy_count++] = endpoint;
        least_busy = select_cheaper(least_busy, endpoint, now);
        if (endpoint->first_slot <= slot && slot < endpoint->end_slot) owner = select_cheaper(owner, endpoint, now);
    }
    if (owner) return owner;
    if (is_least_busy && least_busy) return least_busy;
    return healthy_count ? healthy[lrand48() % healthy_count] : fallback;
}

// Sends the first queued request. Returns false if no endpoint can take it.
static bool dispatch_request(double now) {
    Request *request = queued_requests;
    if (!request->is_finished && now - request->scheduled_at > TIMEOUT) record_outcome(request, TIMED_OUT);
    Endpoint *endpoint = request->is_finished ? NULL : choose_endpoint(request, now);
    if (!endpoint && !request->is_finished) return false;
    queued_requests = request->next;
    if (!endpoint) return release_request(request), true;
    if (endpoint->outstanding_count++ == 0) endpoint->progressed_at = now;
    if (endpoint->degraded_until) endpoint->degraded_until = now + DEGRADED_AVOID_SECONDS;  // One request tests it.
    if (request->attempt_count++ == 0) request->first_endpoint = endpoint;
    request->last_endpoint = endpoint;
    Connection **top = &endpoint->available[endpoint->available_count - 1];
    Connection **chosen = is_preconnecting && now < ramp_seconds ? top - lrand48() % (endpoint->available_count / 3 + 1) : top;
    Connection *connection = *chosen;
    *chosen = *top, *top = connection;
    endpoint->available_count -= connection->attempt_count + 1 == pipeline_depth;
    send_attempt(connection, request);
    return true;
}

static bool acquire_retry(const char *body) {
    if (!strstr(body, "the server is overloaded")) return true;
    bool is_allowed = retry_balance > -RESERVED_RETRY_COUNT;
    retry_balance -= is_allowed;
    return is_allowed;
}

static void handle_response(Connection *connection, int status, const char *body, double now) {
    Endpoint *endpoint = connection->endpoint;
    Attempt attempt = pop_attempt(connection);
    Request *request = attempt.request;
    if (endpoint->is_silent) endpoint->is_silent = false, endpoint->avoided_until = 0;
    if (!request) {
        const char *slots = strstr(body, "\"slots\":");
        if (slots) sscanf(slots, "\"slots\":[%d,%d]", &endpoint->first_slot, &endpoint->end_slot);
        endpoint->is_down = status != 200;
    } else if (status == 503 && is_retrying && request->attempt_count < MAX_ATTEMPTS && acquire_retry(body)) {
        endpoint->avoided_until = now + AVOID_SECONDS;
        if (!request->is_finished && request->reference_count == 1) {
            windows[(int)request->scheduled_at].retry_count++;
            enqueue_request(request);
        }
    } else if (!request->is_finished && (status != 503 || request->reference_count == 1)) {
        int outcome = validate_response(attempt, status, body);
        endpoint->degraded_until = outcome == DEGRADED ? now + DEGRADED_AVOID_SECONDS : 0;
        record_outcome(request, outcome);
    }
    release_request(request);
}

static void read_responses(Connection *connection, double now) {
    char *start = connection->input, *end = start + connection->received_size;
    int size = recv(connection->descriptor, end, BUFFER_SIZE - 1 - connection->received_size, 0);
    if (size < 0 && errno == EAGAIN) return;
    if (size <= 0 || !connection->attempt_count) {
        close_connection(connection);
        return;
    }
    *(end += size) = 0;
    connection->endpoint->progressed_at = now;
    while (connection->attempt_count) {
        char *header_end = strstr(start, "\r\n\r\n"), *length_header = strcasestr(start, "content-length:");
        if (!header_end || !length_header) break;
        char *body = header_end + 4, *body_end = body + atoi(strchr(length_header, ':') + 1);
        if (body_end > end) break;
        char next_character = *body_end;
        *body_end = 0;
        handle_response(connection, atoi(start + strlen("HTTP/1.1 ")), body, now);
        *(start = body_end) = next_character;
    }
    memmove(connection->input, start, connection->received_size = end - start);
}

static void handle_events(void) {
    struct epoll_event events[1024];
    int event_count = epoll_wait(epoll_descriptor, events, 1024, 0);
    // Polling keeps the cost of waking this process out of the server's CPU time, as a real network would.
    if (event_count == 0) usleep(poll_microseconds);
    double now = get_elapsed_seconds();
    for (int index = 0; index < event_count; index++) {
        Connection *connection = events[index].data.ptr;
        if (connection->descriptor < 0) continue;
        if (connection->is_connected) read_responses(connection, now);
        else if (events[index].events & EPOLLERR) handle_connect_failure(connection);
        else {
            connection->is_connected = true;
            watch_connection(connection, EPOLL_CTL_MOD, EPOLLIN);
            flush_output(connection);
        }
    }
}

// Repeats the endpoint's requests elsewhere, and avoids it until it answers.
static void mark_endpoint_silent(Endpoint *endpoint) {
    endpoint->is_silent = true;
    endpoint->avoided_until = INFINITY;
    endpoint->degraded_until = endpoint->progressed_at;
    for (Connection *connection = endpoint->connections; connection < endpoint->probe_connection; connection++)
        for (int index = 0; index < connection->attempt_count; index++)
            fail_over(connection->attempts[(connection->first_attempt + index) % pipeline_depth].request);
}

static void check_endpoints(double failover_seconds, double now) {
    for (Endpoint *endpoint = endpoints; endpoint < endpoints + endpoint_count; endpoint++) {
        double silent_seconds = endpoint->outstanding_count ? now - endpoint->progressed_at : 0;
        if (silent_seconds > TIMEOUT) {
            endpoint->is_down = true;
            for (int index = 0; index < connections_per_endpoint; index++) close_connection(&endpoint->connections[index]);
        } else if (silent_seconds > failover_seconds && !endpoint->is_silent) mark_endpoint_silent(endpoint);
        if (now - endpoint->probed_at > (endpoint->is_down ? PROBE_INTERVAL : is_routing ? ROUTE_INTERVAL : CHECK_INTERVAL)) {
            endpoint->probed_at = now - drand48() * PROBE_INTERVAL / 2;
            if (endpoint->probe_connection->attempt_count) close_connection(endpoint->probe_connection);
            send_attempt(endpoint->probe_connection, NULL);
        }
    }
}

static void add_endpoint(char *host) {
    Endpoint *endpoint = &endpoints[endpoint_count++];
    char *port = strrchr(host, ':');
    *port++ = 0;
    if (getaddrinfo(host, port, &(struct addrinfo){.ai_family = AF_INET}, &endpoint->address))
        fprintf(stderr, "cannot resolve host %s\n", host), exit(1);
    endpoint->connections = calloc(connections_per_endpoint + 1, sizeof(Connection));
    endpoint->probe_connection = &endpoint->connections[connections_per_endpoint];
    endpoint->available = calloc(connections_per_endpoint, sizeof(Connection *));
    endpoint->probed_at = -ROUTE_INTERVAL;
    for (Connection *connection = endpoint->connections; connection <= endpoint->probe_connection; connection++) {
        *connection = (Connection){endpoint, .descriptor = -1, .attempts = calloc(pipeline_depth, sizeof(Attempt)),
                                   .input = malloc(BUFFER_SIZE), .output = malloc(pipeline_depth * MAX_REQUEST_SIZE)};
        if (connection != endpoint->probe_connection) endpoint->available[endpoint->available_count++] = connection;
    }
}

static void read_targets(const char *path) {
    FILE *file = fopen(path, "r");
    char *text = NULL;
    size_t capacity = 0;
    if (!file || getdelim(&text, &capacity, 0, file) <= 0) perror(path), exit(1);
    targets = malloc(capacity / 2 * sizeof(char *));
    for (char *line = strtok(text, "\n"); line; line = strtok(NULL, "\n")) targets[target_count++] = line;
}

static void print_window(int second) {
    const Window *window = &windows[second];
    printf("{\"second\":%d,\"version\":%ld,\"failover_count\":%ld,\"retry_count\":%ld,", second, window->version,
           window->failover_count, window->retry_count);
    printf("\"refusal_seconds\":%g,\"outcomes\":{", window->refusal_seconds);
    for (int outcome = 0; outcome < OUTCOME_COUNT; outcome++)
        printf("%s\"%s\":%ld", outcome ? "," : "", OUTCOME_NAMES[outcome], window->outcomes[outcome]);
    printf("},\"slow_counts\":{");
    for (int index = 0, printed_count = 0; index < endpoint_count; index++)
        if (window->slow_counts[index]) printf("%s\"%d\":%d", printed_count++ ? "," : "", index, window->slow_counts[index]);
    printf("},\"latencies_ms\":[");
    for (int bucket = 0, printed_count = 0; bucket < BUCKET_COUNT; bucket++)
        if (window->latencies[bucket])
            printf("%s[%.3f,%ld]", printed_count++ ? "," : "", 1e3 * FIRST_BUCKET_SECONDS * pow(BUCKET_RATIO, bucket),
                   window->latencies[bucket]);
    puts("]}");
}

int main(int argument_count, char **arguments) {
    const struct option options[] = {
        {"retry", no_argument, &is_retrying, 1}, {"route", no_argument, &is_routing, 1},
        {"preconnect", no_argument, &is_preconnecting, 1}, {"least-busy", no_argument, &is_least_busy, 1},
        {"start-time", required_argument, NULL, 's'}, {"categories", required_argument, NULL, 'c'},
        {"pipeline", required_argument, NULL, 'p'}, {"poll-us", required_argument, NULL, 'u'}, {0},
    };
    double unix_start_time = 0;
    for (int option; (option = getopt_long(argument_count, arguments, "", options, NULL)) != -1;)
        if (option == 'p') pipeline_depth = atoi(optarg);
        else if (option == 'u') poll_microseconds = atoi(optarg);
        else if (option == 'c') category_count = atoi(optarg);
        else if (option == 's') unix_start_time = atof(optarg);
        else if (option) return 2;
    arguments += optind - 1, argument_count -= optind - 1;
    if (pipeline_depth < 1 || argument_count < 9 || argument_count > 8 + MAX_ENDPOINTS) {
        fputs("arguments: TARGETS_FILE RATE SECONDS CONNECTIONS_PER_ENDPOINT FAILOVER_MS SEED RAMP_SECONDS HOST:PORT...\n",
              stderr);
        return 2;
    }
    setvbuf(stdout, malloc(1 << 28), _IOFBF, 1 << 28);  // A write to a busy disk would stall the schedule.
    read_targets(arguments[1]);
    double rate = atof(arguments[2]), failover_seconds = atof(arguments[5]) / 1e3;
    int duration = atoi(arguments[3]);
    connections_per_endpoint = atoi(arguments[4]);
    srand48(atol(arguments[6]));
    ramp_seconds = atof(arguments[7]);
    api_key = getenv("COENGAGE_API_KEY");
    for (int index = 8; index < argument_count; index++) add_endpoint(arguments[index]);
    windows = calloc(duration, sizeof(Window));
    epoll_descriptor = epoll_create1(0);
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){unix_start_time, fmod(unix_start_time, 1) * 1e9}, NULL);
    start_time = get_elapsed_seconds();

    Request next_request = {0};
    while (next_request.scheduled_at < duration || unfinished_count) {
        double polled_at = get_elapsed_seconds();
        handle_events();
        check_endpoints(fmax(failover_seconds, 1.5 * median_latency), polled_at);
        double now = get_elapsed_seconds();
        for (int sent_count = 0; sent_count < 256; sent_count++) {
            if (!queued_requests && next_request.scheduled_at < fmin(now, duration)) {
                enqueue_request(memcpy(malloc(sizeof(Request)), &next_request, sizeof(Request)));
                unfinished_count++;
                retry_balance += RETRIES_PER_READ - retry_balance / (rate * RETRY_DECAY_SECONDS);
                double rate_share = ramp_seconds > 0 ? fmin(1, 0.01 + next_request.scheduled_at / ramp_seconds) : 1;
                next_request.scheduled_at -= log(1 - drand48()) / (rate * rate_share);
                next_request.target_index = (next_request.target_index + 1) % target_count;
            }
            if (!queued_requests || !dispatch_request(now)) break;
        }
    }
    for (int second = 0; second < duration; second++) print_window(second);
}
