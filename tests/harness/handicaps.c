// A library for LD_PRELOAD that makes a cluster use one kind of the slack that its contract allows. See tests/README.md.
//
// It is compiled for one handicap, as by -DHANDICAP='"late-cuts"'. It acts only on `cutwater up` and on its nodes, so it
// works under any launcher. It only delays: no message, write or signal is lost.
#define _GNU_SOURCE
#include <ctype.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#define IS(name) (!strcmp(HANDICAP, name))
#define NEXT(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

#define PACE "700ms"
// All times are in milliseconds. A late replica runs only for the rest of each period.
enum { LATE_PERIOD = 150, LATE_STALL = 120 };
enum { SYNC = 40, DISK_PERIOD = 11000, DISK_STALL = 1200 };
// Each of three log servers stalls in its turn, for longer than its followers wait.
enum { TURN = 4000, LEADER_STALL = 1500 };
enum { OPEN_FILES = 1024 };

static int is_cluster;
// It points into the command line, where a forked node puts its own name.
static const char *node_name;

// Sleeps through the part of each period that begins at `from`. All processes share the clock, and so the periods.
static void stall(long period, long from, long length) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    long passed = (now.tv_sec * 1000 + now.tv_nsec / 1000000 + period - from) % period;
    int error = errno;
    if (passed < length) usleep((length - passed) * 1000);
    errno = error;
}

// Which of its kind this node is: the last part of its name that is a number, as in `log-4` or `query-0-1-v3`.
static int replica(void) {
    int number = -1;
    for (const char *dash = node_name; (dash = strchr(dash, '-')); dash++)
        if (isdigit(dash[1])) number = atoi(dash + 1);
    return number % 3;
}

// Starts `up` again with a pace, unless it has one.
static void add_pace(int count, char **words) {
    for (int at = 0; at < count; at++)
        if (!strncmp(words[at], "--pace", strlen("--pace"))) return;
    char **paced = calloc(count + 2, sizeof *paced);
    memcpy(paced, words, count * sizeof *paced);
    paced[count] = "--pace=" PACE;
    execv(realpath("/proc/self/exe", NULL), paced);
}

__attribute__((constructor)) static void begin(int count, char **words) {
    if (count < 2 || strncmp(program_invocation_short_name, "cutwater", strlen("cutwater"))) return;
    if (count > 2 && !strcmp(words[1], "node")) node_name = words[2];
    int is_up = !strcmp(words[1], "up");
    is_cluster = is_up || node_name;
    if (IS("late-cuts") && is_up) add_pace(count, words);
    struct rlimit files;
    if (IS("few-files") && is_up && !getrlimit(RLIMIT_NOFILE, &files) && files.rlim_max > OPEN_FILES)
        setrlimit(RLIMIT_NOFILE, &(struct rlimit){OPEN_FILES, OPEN_FILES});
}

// A node gets every message and every timer through this.
int epoll_wait(int queue, struct epoll_event *events, int most, int timeout) {
    int count = NEXT(epoll_wait)(queue, events, most, timeout);
    if (IS("late-replica") && node_name && replica() == 1) stall(LATE_PERIOD, 0, LATE_STALL);
    if (IS("new-leader") && node_name && !strncmp(node_name, "log-", strlen("log-")))
        stall(3 * TURN, replica() * TURN, LEADER_STALL);
    return count;
}

static void await_disk(void) {
    if (!IS("slow-syncs") || !is_cluster) return;
    usleep(SYNC * 1000);
    stall(DISK_PERIOD, 0, DISK_STALL);
}

int fsync(int file) {
    await_disk();
    return NEXT(fsync)(file);
}

int fdatasync(int file) {
    await_disk();
    return NEXT(fdatasync)(file);
}
