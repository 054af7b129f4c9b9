// Open-loop HTTP load generator for /v1/recommendations. benchmarks/request_load.py compiles and runs it.
//
// Requests arrive as a Poisson process, and latency counts from the scheduled arrival. Like a load balancer, it
// sends a request to another endpoint when a connection fails, or when an endpoint is silent for FAILOVER_MS.
// Every response is validated. Output: one JSON line per second of the schedule, and sampled response bodies.
#define _GNU_SOURCE
#include <errno.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { ITEM_COUNT = 200, BUFFER_SIZE = 1 << 16, BUCKET_COUNT = 512, SAMPLES_PER_SECOND = 5, MAX_ENDPOINTS = 512 };
enum { CORRECT, DEGRADED, STALE, REFUSED, INVALID, VERSION_DECREASED, TIMED_OUT, OUTCOME_COUNT };
static const char *OUTCOME_NAMES[] = {"correct", "degraded", "stale", "refused", "invalid", "version_decreased", "timed_out"};
static const double TIMEOUT = 2.0, PROBE_INTERVAL = 0.25;
static const double FIRST_BUCKET_SECONDS = 1e-5, BUCKET_RATIO = 1.03;

typedef struct {
    double scheduled_at;
    long target_index;
} Request;

typedef struct Connection Connection;

typedef struct {
    struct addrinfo *address;
    Connection *connections, **idle;
    int idle_count;
    bool is_down;
    double progressed_at;
} Endpoint;

struct Connection {
    Endpoint *endpoint;
    enum { IDLE, REQUESTING, PROBING } state;
    int descriptor, received_size;
    Request request;
    long min_version;  // The highest version received before the request was sent.
    char *buffer;
};

typedef struct {
    long outcomes[OUTCOME_COUNT], latencies[BUCKET_COUNT], failover_count, version;
    double refusal_seconds;
} Window;

static Endpoint endpoints[MAX_ENDPOINTS];
static int endpoint_count, connections_per_endpoint, epoll_descriptor;
static char **targets;
static const char *api_key;
static long target_count, highest_version, unfinished_count, queued_count;
static Request *queued_requests;
static Window *windows;
static double start_time, next_sample_time;

static double get_elapsed_seconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9 - start_time;
}

static void record_outcome(Request request, int outcome) {
    Window *window = &windows[(int)request.scheduled_at];
    double latency = get_elapsed_seconds() - request.scheduled_at;
    double bucket = ceil(log(latency / FIRST_BUCKET_SECONDS) / log(BUCKET_RATIO));
    if (outcome == REFUSED) window->refusal_seconds += latency;
    else window->latencies[(int)fmin(fmax(bucket, 0), BUCKET_COUNT - 1)]++;
    window->outcomes[outcome]++;
    window->version = highest_version;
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

static int validate_response(const Connection *connection, int status, const char *body) {
    if (status == 503) return REFUSED;
    const char *version_field = strstr(body, "\"version\":");
    if (status != 200 || !version_field || count_elements(body, "\"items\":[") != ITEM_COUNT ||
        count_elements(body, "\"scores\":[") != ITEM_COUNT || count_elements(body, "\"sources\":[") != ITEM_COUNT)
        return INVALID;
    long version = atol(strchr(version_field, ':') + 1);
    if (version < connection->min_version) return VERSION_DECREASED;
    if (version > highest_version) highest_version = version;
    if (connection->request.scheduled_at >= next_sample_time) {
        next_sample_time = connection->request.scheduled_at + 1.0 / SAMPLES_PER_SECOND;
        printf("{\"target\":\"%s\",\"response\":%s}\n", targets[connection->request.target_index], body);
    }
    if (!strstr(body, "\"stale\":false")) return STALE;
    return strstr(body, "\"pool_degraded\":false") ? CORRECT : DEGRADED;
}

static void release_connection(Connection *connection) {
    connection->state = IDLE;
    connection->received_size = 0;
    connection->endpoint->idle[connection->endpoint->idle_count++] = connection;
}

// Closes the connection, and queues its request for another attempt.
static void close_connection(Connection *connection) {
    if (connection->descriptor >= 0) close(connection->descriptor);
    connection->descriptor = -1;
    if (connection->state == REQUESTING) {
        queued_requests[queued_count++] = connection->request;
        windows[(int)connection->request.scheduled_at].failover_count++;
    }
    if (connection->state != IDLE) release_connection(connection);
}

static void mark_endpoint_down(Endpoint *endpoint) {
    endpoint->is_down = true;
    endpoint->progressed_at = get_elapsed_seconds();
    for (int index = 0; index < connections_per_endpoint; index++)
        if (endpoint->connections[index].state != IDLE) close_connection(&endpoint->connections[index]);
}

static void watch_connection(Connection *connection, int operation, int events) {
    epoll_ctl(epoll_descriptor, operation, connection->descriptor, &(struct epoll_event){events, {.ptr = connection}});
}

static void write_request(Connection *connection) {
    char text[2048];
    const char *target = connection->state == PROBING ? "/readyz" : targets[connection->request.target_index];
    int size = snprintf(text, sizeof text, "GET %s HTTP/1.1\r\nHost: localhost\r\n%s%s%s\r\n", target,
                        api_key ? "Authorization: Bearer " : "", api_key ? api_key : "", api_key ? "\r\n" : "");
    if (send(connection->descriptor, text, size, MSG_NOSIGNAL) != size) close_connection(connection);
}

static void start_request(Endpoint *endpoint, Request request, int state, double now) {
    if (endpoint->idle_count == connections_per_endpoint) endpoint->progressed_at = now;
    Connection *connection = endpoint->idle[--endpoint->idle_count];
    connection->state = state;
    connection->request = request;
    connection->min_version = highest_version;
    if (connection->descriptor >= 0) {
        write_request(connection);
        return;
    }
    int descriptor = connection->descriptor = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    if (descriptor < 0) perror("socket"), exit(1);
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (connect(descriptor, endpoint->address->ai_addr, endpoint->address->ai_addrlen) && errno != EINPROGRESS)
        mark_endpoint_down(endpoint);
    else watch_connection(connection, EPOLL_CTL_ADD, EPOLLOUT);
}

// Returns false if no endpoint with an idle connection was found.
static bool dispatch_request(Request request, double now) {
    if (now - request.scheduled_at > TIMEOUT) {
        record_outcome(request, TIMED_OUT);
        return true;
    }
    for (int attempt = 0; attempt < 8; attempt++) {
        Endpoint *endpoint = &endpoints[lrand48() % endpoint_count];
        if (!endpoint->is_down && endpoint->idle_count) {
            start_request(endpoint, request, REQUESTING, now);
            return true;
        }
    }
    return false;
}

static void read_response(Connection *connection, double now) {
    char *buffer = connection->buffer;
    int free_size = BUFFER_SIZE - 1 - connection->received_size;
    int size = recv(connection->descriptor, buffer + connection->received_size, free_size, 0);
    if (size < 0 && errno == EAGAIN) return;
    if (size <= 0 || connection->state == IDLE) {
        close_connection(connection);
        return;
    }
    buffer[connection->received_size += size] = 0;
    connection->endpoint->progressed_at = now;
    char *header_end = strstr(buffer, "\r\n\r\n"), *length_header = strcasestr(buffer, "content-length:");
    if (!header_end || !length_header) return;
    char *body = header_end + 4;
    if (buffer + connection->received_size < body + atoi(strchr(length_header, ':') + 1)) return;
    int status = atoi(buffer + strlen("HTTP/1.1 "));
    if (connection->state == PROBING) connection->endpoint->is_down = status != 200;
    else record_outcome(connection->request, validate_response(connection, status, body));
    release_connection(connection);
}

static void handle_events(void) {
    struct epoll_event events[1024];
    int event_count = epoll_wait(epoll_descriptor, events, 1024, 0);
    // Polling keeps the cost of waking this process out of the server's CPU time, as a real network would.
    if (event_count == 0) usleep(50);
    double now = get_elapsed_seconds();
    for (int index = 0; index < event_count; index++) {
        Connection *connection = events[index].data.ptr;
        if (connection->descriptor < 0) continue;
        if (!(events[index].events & EPOLLOUT)) read_response(connection, now);
        else if (events[index].events & EPOLLERR) mark_endpoint_down(connection->endpoint);
        else watch_connection(connection, EPOLL_CTL_MOD, EPOLLIN), write_request(connection);
    }
}

static void check_endpoints(double failover_seconds, double now) {
    for (Endpoint *endpoint = endpoints; endpoint < endpoints + endpoint_count; endpoint++) {
        double silent_seconds = now - endpoint->progressed_at;
        bool is_busy = endpoint->idle_count < connections_per_endpoint;
        if (endpoint->is_down && silent_seconds > PROBE_INTERVAL) {
            mark_endpoint_down(endpoint);
            start_request(endpoint, (Request){0}, PROBING, now);
        } else if (!endpoint->is_down && is_busy && silent_seconds > failover_seconds) mark_endpoint_down(endpoint);
    }
}

static void add_endpoint(char *host) {
    Endpoint *endpoint = &endpoints[endpoint_count++];
    char *port = strrchr(host, ':');
    *port++ = 0;
    if (getaddrinfo(host, port, &(struct addrinfo){.ai_family = AF_INET}, &endpoint->address))
        fprintf(stderr, "cannot resolve host %s\n", host), exit(1);
    endpoint->connections = calloc(connections_per_endpoint, sizeof(Connection));
    endpoint->idle = calloc(connections_per_endpoint, sizeof(Connection *));
    for (int index = 0; index < connections_per_endpoint; index++) {
        endpoint->connections[index] = (Connection){endpoint, .descriptor = -1, .buffer = malloc(BUFFER_SIZE)};
        release_connection(&endpoint->connections[index]);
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
    printf("{\"second\":%d,\"version\":%ld,\"failover_count\":%ld,\"refusal_seconds\":%g,\"outcomes\":{", second,
           window->version, window->failover_count, window->refusal_seconds);
    for (int outcome = 0; outcome < OUTCOME_COUNT; outcome++)
        printf("%s\"%s\":%ld", outcome ? "," : "", OUTCOME_NAMES[outcome], window->outcomes[outcome]);
    printf("},\"latencies_ms\":[");
    for (int bucket = 0, printed_count = 0; bucket < BUCKET_COUNT; bucket++)
        if (window->latencies[bucket])
            printf("%s[%.3f,%ld]", printed_count++ ? "," : "", 1e3 * FIRST_BUCKET_SECONDS * pow(BUCKET_RATIO, bucket),
                   window->latencies[bucket]);
    puts("]}");
}

int main(int argument_count, char **arguments) {
    if (argument_count < 9 || argument_count > 8 + MAX_ENDPOINTS) {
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
    double ramp_seconds = atof(arguments[7]);
    api_key = getenv("COENGAGE_API_KEY");
    for (int index = 8; index < argument_count; index++) add_endpoint(arguments[index]);
    queued_requests = calloc(endpoint_count * connections_per_endpoint + 1, sizeof(Request));
    windows = calloc(duration, sizeof(Window));
    epoll_descriptor = epoll_create1(0);
    start_time = get_elapsed_seconds();

    Request next_request = {0};
    while (next_request.scheduled_at < duration || unfinished_count) {
        double polled_at = get_elapsed_seconds();
        handle_events();
        check_endpoints(failover_seconds, polled_at);
        double now = get_elapsed_seconds();
        for (int sent_count = 0; sent_count < 256; sent_count++) {
            if (!queued_count && next_request.scheduled_at < fmin(now, duration)) {
                queued_requests[queued_count++] = next_request;
                unfinished_count++;
                double rate_share = ramp_seconds > 0 ? fmin(1, 0.01 + next_request.scheduled_at / ramp_seconds) : 1;
                next_request.scheduled_at -= log(1 - drand48()) / (rate * rate_share);
                next_request.target_index = (next_request.target_index + 1) % target_count;
            }
            if (!queued_count) break;
            Request request = queued_requests[--queued_count];
            if (!dispatch_request(request, now)) {
                queued_requests[queued_count++] = request;
                break;
            }
        }
    }
    for (int second = 0; second < duration; second++) print_window(second);
}
