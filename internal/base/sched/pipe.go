package sched

import (
	"errors"
	"io"
	"os"

	"github.com/spur-search/spur/internal/base/quiet"
)

// pipe sends bytes to its own process the way that a request comes: through the kernel, Go's poller and its run queue.
type pipe struct {
	end    *os.File
	writer io.Writer
}

// newPipe returns a pipe that calls arrived for each byte, until it is closed.
func newPipe(arrived func()) (*pipe, error) {
	readEnd, writeEnd, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	reader, readErr := quiet.Over(readEnd)
	writer, writeErr := quiet.Over(writeEnd)
	if err := errors.Join(readErr, writeErr); err != nil {
		return nil, errors.Join(err, readEnd.Close(), writeEnd.Close())
	}
	go func() {
		defer readEnd.Close()
		onEachByte(reader, arrived)
	}()
	return &pipe{writeEnd, writer}, nil
}

// onEachByte reads until that fails.
func onEachByte(reader io.Reader, do func()) {
	one := make([]byte, 1)
	for {
		if _, err := reader.Read(one); err != nil {
			return
		}
		do()
	}
}

func (p *pipe) send() error {
	_, err := p.writer.Write([]byte{0})
	return err
}

func (p *pipe) close() error { return p.end.Close() }
