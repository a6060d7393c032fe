// XRootD acknowledges a file without syncing it. Preloaded into the server, this
// syncs each file that was open for writing, and $SYNC_DIR, before it is closed.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int close(int fd) {
	struct stat s;
	if (fstat(fd, &s) == 0 && S_ISREG(s.st_mode) && s.st_size > 0 && (fcntl(fd, F_GETFL) & O_ACCMODE) != O_RDONLY) {
		int dir = open(getenv("SYNC_DIR"), O_RDONLY | O_DIRECTORY);
		if (fdatasync(fd) != 0 || fsync(dir) != 0)
			abort();
		syscall(SYS_close, dir);
	}
	return syscall(SYS_close, fd);
}
