// Preloaded into an agent, this makes every sync under DATA/saved wait for as long as the file DATA/hang exists.

#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    char *saved = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/saved") : NULL;
    if (saved) {
        strcpy(saved, "/hang");
        while (access(path, F_OK) == 0) usleep(20000);
    }
    return syscall(SYS_fsync, file);
}
