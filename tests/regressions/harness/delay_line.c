// A link with a delay, a rate and a drop-tail buffer between two TUN devices. It needs no netem.
// Usage: delay_line NAMESPACE_A INTERFACE_A NAMESPACE_B INTERFACE_B ONE_WAY_MS MBIT BUFFER_MS
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define QUEUE_CAPACITY 16384

struct packet {
    double due_time;
    int length;
    char bytes[1504];
};

static struct direction {
    struct packet queue[QUEUE_CAPACITY];
    unsigned head, tail;
    // The time at which the last queued packet has been serialized.
    double idle_time;
} directions[2];

static double get_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static int open_tun(const char *namespace_path, const char *name) {
    if (setns(open(namespace_path, O_RDONLY), 0)) exit(1);
    int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strncpy(request.ifr_name, name, IFNAMSIZ - 1);
    if (ioctl(descriptor, TUNSETIFF, &request)) exit(2);
    return descriptor;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 8) return 3;
    struct pollfd devices[2] = {{open_tun(arguments[1], arguments[2]), POLLIN},
                                {open_tun(arguments[3], arguments[4]), POLLIN}};
    double delay_s = atof(arguments[5]) / 1e3, bytes_per_s = atof(arguments[6]) * 125e3;
    double buffer_s = atof(arguments[7]) / 1e3;
    for (;;) {
        double now = get_time(), timeout_s = 1;
        for (int index = 0; index < 2; index++) {
            struct direction *direction = &directions[index];
            for (;;) {
                struct packet *packet = &direction->queue[direction->tail % QUEUE_CAPACITY];
                packet->length = read(devices[index].fd, packet->bytes, sizeof packet->bytes);
                if (packet->length <= 0) break;
                if (direction->idle_time < now) direction->idle_time = now;
                if (direction->idle_time - now > buffer_s ||
                    direction->tail - direction->head >= QUEUE_CAPACITY - 1)
                    continue;
                direction->idle_time += packet->length / bytes_per_s;
                packet->due_time = direction->idle_time + delay_s;
                direction->tail++;
            }
            for (; direction->head != direction->tail; direction->head++) {
                struct packet *packet = &direction->queue[direction->head % QUEUE_CAPACITY];
                if (packet->due_time > now) {
                    if (packet->due_time - now < timeout_s) timeout_s = packet->due_time - now;
                    break;
                }
                // A device that is down drops the packet.
                (void)!write(devices[!index].fd, packet->bytes, packet->length);
            }
        }
        struct timespec timeout = {timeout_s, (timeout_s - (long)timeout_s) * 1e9};
        ppoll(devices, 2, &timeout, 0);
    }
}
