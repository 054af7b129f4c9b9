// Forwards IPv4 packets between TUN devices, with a FIFO queue, a bandwidth limit and a delay for each sender.
// Usage: slow_network DELAY_SECONDS (DESCRIPTOR BYTES_PER_SECOND)...   Device i has the address x.x.x.(i + 1).
#define _GNU_SOURCE
#include <poll.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { MAX_DEVICES = 8, QUEUE_LENGTH = 8192, MTU = 60000, MAX_QUEUED_BYTES = 64 << 20 };

struct packet { double due_time; long size; unsigned char *data; };
struct queue { double rate, idle_time; long head, tail, byte_count; struct packet packets[QUEUE_LENGTH]; };
static struct queue queues[MAX_DEVICES];

static double get_time(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void receive_packets(int descriptor, struct queue *queue, double delay) {
    for (int count = 0; count < 32; count++) {
        unsigned char *data = malloc(MTU);
        long size = read(descriptor, data, MTU);
        if (size < 20 || queue->tail - queue->head == QUEUE_LENGTH || queue->byte_count > MAX_QUEUED_BYTES) {
            free(data);
            return;
        }
        double now = get_time();
        queue->idle_time = (queue->idle_time > now ? queue->idle_time : now) + size / queue->rate;
        queue->packets[queue->tail++ % QUEUE_LENGTH] = (struct packet){queue->idle_time + delay, size, data};
        queue->byte_count += size;
    }
}

int main(int argc, char **argv) {
    int device_count = (argc - 2) / 2;
    struct pollfd devices[MAX_DEVICES];
    for (int i = 0; i < device_count; i++) {
        devices[i] = (struct pollfd){atoi(argv[2 + 2 * i]), POLLIN, 0};
        queues[i].rate = atof(argv[3 + 2 * i]);
    }
    for (;;) {
        ppoll(devices, device_count, &(struct timespec){0, 500000}, NULL);
        for (int i = 0; i < device_count; i++) {
            struct queue *queue = &queues[i];
            if (devices[i].revents & POLLIN) receive_packets(devices[i].fd, queue, atof(argv[1]));
            while (queue->head < queue->tail && queue->packets[queue->head % QUEUE_LENGTH].due_time <= get_time()) {
                struct packet *packet = &queue->packets[queue->head++ % QUEUE_LENGTH];
                int target = packet->data[19] - 1;
                if (target >= 0 && target < device_count) (void)!write(devices[target].fd, packet->data, packet->size);
                queue->byte_count -= packet->size;
                free(packet->data);
            }
        }
    }
}
