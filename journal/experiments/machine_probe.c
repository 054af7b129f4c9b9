// Prints the mean CPU time of fixed work, sampled for 20 ms in every 100 ms until SECONDS have passed. It shares nothing
// with other programs, so a slowdown under their load is the machine's. See journal/measurements/requests/process-scaling.md.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static double get_cpu_nanoseconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e9 + time.tv_nsec;
}

int main(int argument_count, char **arguments) {
    enum { TABLE_SIZE = 4 << 20, STEP_COUNT = 10000000, LOAD_COUNT = 300000 };
    int sample_count = 10 * atoi(arguments[1]);
    volatile char *table = memset(malloc(TABLE_SIZE), 1, TABLE_SIZE);
    double compute_time = 0, load_time = 0;
    unsigned long state = 1, a = 0, b = 0, c = 0, d = 0;
    for (int sample = 0; sample < sample_count; sample++) {
        double start = get_cpu_nanoseconds();
        for (long step = 0; step < STEP_COUNT; step++) {
            a += step, b ^= step, c -= step, d |= step;
            __asm__ volatile("" : "+r"(a), "+r"(b), "+r"(c), "+r"(d));
        }
        double middle = get_cpu_nanoseconds();
        for (int load = 0; load < LOAD_COUNT; load++) state = state * 6364136223846793005 + table[state >> 42];
        compute_time += middle - start, load_time += get_cpu_nanoseconds() - middle;
        usleep(80000);
    }
    printf("probe: %.3f ns per step, %.1f ns per load\n", compute_time / sample_count / STEP_COUNT,
           load_time / sample_count / LOAD_COUNT);
}
