package caller

import "golang.org/x/sys/unix"

func established(socket int) bool {
	polled := []unix.PollFd{{Fd: int32(socket), Events: unix.POLLRDHUP}}
	for {
		if _, err := unix.Poll(polled, 0); err != unix.EINTR { //nolint:errorlint // A system call's error isn't wrapped.
			return err == nil && polled[0].Revents == 0
		}
	}
}
