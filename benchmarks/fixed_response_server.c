// Answers every HTTP request with the same recommendations, which measures the network and the load generator alone.
// Arguments: PORT FIRST_SLOT END_SLOT. Its /readyz lists those slots, so that clients route as they do to a cluster.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <unistd.h>

enum { ITEM_COUNT = 200, INPUT_SIZE = 1 << 14, MAX_RESPONSE_SIZE = 1 << 13, MIN_REQUEST_SIZE = 4, MAX_EVENTS = 256 };

typedef struct {
    int descriptor, received_size;
    char input[INPUT_SIZE];
} Connection;

static char recommendations[MAX_RESPONSE_SIZE], readiness[MAX_RESPONSE_SIZE];
static char output[INPUT_SIZE / MIN_REQUEST_SIZE * MAX_RESPONSE_SIZE];

static void format_response(char *response, const char *body) {
    sprintf(response, "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %zu\r\n\r\n%.8000s", strlen(body), body);
}

// `format` may include the element's number.
static char *append_array(char *end, const char *name, const char *format) {
    end += sprintf(end, ",\"%s\":[", name);
    for (int index = 1; index <= ITEM_COUNT; index++) {
        end += sprintf(end, format, index);
        *end++ = index < ITEM_COUNT ? ',' : ']';
    }
    return end;
}

// Returns 0 if the connection has ended.
static int answer_requests(Connection *connection) {
    char *start = connection->input, *end = start + connection->received_size, *output_end = output;
    int size = recv(connection->descriptor, end, INPUT_SIZE - 1 - connection->received_size, 0);
    if (size <= 0) return 0;
    *(end += size) = 0;
    for (char *head_end; (head_end = strstr(start, "\r\n\r\n")); start = head_end + 4)
        output_end = stpcpy(output_end, strncmp(start, "GET /readyz", 11) ? recommendations : readiness);
    memmove(connection->input, start, connection->received_size = end - start);
    return send(connection->descriptor, output, output_end - output, MSG_NOSIGNAL) == output_end - output;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4) return fputs("arguments: PORT FIRST_SLOT END_SLOT\n", stderr), 2;
    char body[MAX_RESPONSE_SIZE], *end = stpcpy(body, "{\"version\":1,\"stale\":false,\"pool_degraded\":false");
    end = append_array(end, "items", "\"1234%03d\"");
    end = append_array(end, "scores", "0.001234");
    strcpy(append_array(end, "sources", "1"), "}");
    format_response(recommendations, body);
    sprintf(body, "{\"slots\":[%d,%d]}", atoi(arguments[2]), atoi(arguments[3]));
    format_response(readiness, body);

    int listener = socket(AF_INET, SOCK_STREAM, 0), epoll_descriptor = epoll_create1(0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(arguments[1]))};
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));  // Accepted sockets inherit it.
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 4096)) return perror("listen"), 1;
    epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {.ptr = NULL}});
    for (struct epoll_event events[MAX_EVENTS];;)
        for (int index = 0, count = epoll_wait(epoll_descriptor, events, MAX_EVENTS, -1); index < count; index++) {
            Connection *connection = events[index].data.ptr;
            if (!connection) {
                connection = calloc(1, sizeof(Connection));
                connection->descriptor = accept(listener, NULL, NULL);
                epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, connection->descriptor, &(struct epoll_event){EPOLLIN, {.ptr = connection}});
            } else if (!answer_requests(connection)) close(connection->descriptor), free(connection);
        }
}
