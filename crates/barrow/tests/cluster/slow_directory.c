// A preloaded library that delays each listing of a subdirectory of SLOW_DIRECTORY by DELAY_SECONDS,
// even of one that does not exist.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

DIR *opendir(const char *path) {
    char copied_path[PATH_MAX], resolved_path[PATH_MAX];
    strcpy(copied_path, path);
    if (realpath(dirname(copied_path), resolved_path) &&
        strcmp(resolved_path, getenv("SLOW_DIRECTORY")) == 0) {
        fputs("delaying opendir\n", stderr);
        sleep(atoi(getenv("DELAY_SECONDS")));
    }
    return ((DIR *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
