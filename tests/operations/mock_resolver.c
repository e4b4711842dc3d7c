// An LD_PRELOAD replacement for getaddrinfo that sends no DNS query. Every name under ".test" resolves to
// 127.0.0.1. Its lookup blocks while the directory $BLOCKED_HOSTS_DIRECTORY has a file with that name.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fnmatch.h>
#include <limits.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** addresses) {
  if (host != NULL && fnmatch("*.test", host, 0) == 0) {
    char path[PATH_MAX];
    snprintf(path, sizeof(path), "%s/%s", getenv("BLOCKED_HOSTS_DIRECTORY"), host);
    while (access(path, F_OK) == 0) usleep(50000);
    host = "127.0.0.1";
  }
  struct addrinfo numeric_hints = {0};
  if (hints != NULL) numeric_hints = *hints;
  numeric_hints.ai_flags |= AI_NUMERICHOST;
  __typeof__(getaddrinfo)* libc_getaddrinfo = dlsym(RTLD_NEXT, "getaddrinfo");
  return libc_getaddrinfo(host, service, &numeric_hints, addresses);
}
