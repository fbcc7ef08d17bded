package harness

import (
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// RunSteps lets a command run in slices far shorter than a write to disk, and leaves it paused once it has changed these folders so many
// times. It returns what they hold then. It returns "" and lets the command run on if done reports true first, or the command ends.
// A busy machine may let several changes pass for one.
func (s *Spawned) RunSteps(steps int, done func() bool, dirs ...string) (state string) {
	const slice = 100 * time.Microsecond
	last := describeFolders(dirs)
	for deadline := time.Now().Add(Patience); s.running() && !done(); {
		if time.Now().After(deadline) {
			s.t.Fatalf("%s is stuck %d steps early", s.Name, steps)
		}
		s.freeze()
		state = describeFolders(dirs)
		if state != last {
			last = state
			steps--
		}
		if steps == 0 {
			return state
		}
		s.signal(s.t, syscall.SIGCONT)
		time.Sleep(slice)
	}
	return ""
}

// describeFolders has a line for each file and folder. Only a file's beginning counts, since some are made at their full size.
func describeFolders(dirs []string) string {
	const beginning = 16 << 10
	var lines strings.Builder
	for _, dir := range dirs {
		_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // What vanishes meanwhile is a change too.
			sum := crc32.NewIEEE()
			if file, err := os.Open(path); err == nil {
				_, _ = io.CopyN(sum, file, beginning)
				_ = file.Close()
			}
			fmt.Fprintf(&lines, "%s %08x\n", strings.TrimPrefix(path, dir), sum.Sum32())
			return nil
		})
	}
	return lines.String()
}
