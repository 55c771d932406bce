/* For LD_PRELOAD: one call of send in four accepts a random prefix, as a full socket can. */
#include <stdlib.h>
#include <sys/socket.h>

ssize_t send(int descriptor, const void *data, size_t size, int flags) {
    if (size && random() % 4 == 0) size = 1 + random() % size;
    return sendto(descriptor, data, size, flags, NULL, 0);
}
