package roles

import (
	"bytes"
	"io"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
)

// logPatience is how long a line of a role's log may wait for its reader.
const logPatience = time.Second

// droppingWriter drops lines while its destination takes none. Requests log before they are answered, and some do under a lock.
type droppingWriter struct {
	to   io.Writer
	gate *wait.Gate
}

func newDroppingWriter(to io.Writer) droppingWriter {
	return droppingWriter{to, wait.NewGate(1, logPatience)}
}

func (w droppingWriter) Write(line []byte) (int, error) {
	line = bytes.Clone(line) // The write may outlast the call.
	return wait.Through(w.gate, func() (int, error) { return w.to.Write(line) })
}
