// A preloaded library that delays each listing of the directory in SLOW_DIRECTORY by DELAY_SECONDS.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

DIR *opendir(const char *path) {
    char resolved_path[PATH_MAX];
    if (realpath(path, resolved_path) && strcmp(resolved_path, getenv("SLOW_DIRECTORY")) == 0) {
        fputs("delaying opendir\n", stderr);
        sleep(atoi(getenv("DELAY_SECONDS")));
    }
    return ((DIR *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
