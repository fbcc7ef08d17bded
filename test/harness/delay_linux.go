package harness

import (
	"bytes"
	"io"
	"time"
)

// delay returns how late a direction's bytes are to arrive.
func (n *network) delay(way func() link) time.Duration {
	n.mu.Lock()
	none := len(n.delays) == 0
	n.mu.Unlock()
	if none {
		return 0
	}
	from := way().from
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.delays[from]
}

// delayLine writes bytes late and in order. As on a long link, later ones don't wait for earlier ones to arrive first.
type delayLine struct {
	to io.Writer
	// last is closed when the latest delayed write is done.
	last chan struct{}
}

func newDelayLine(to io.Writer) *delayLine { return &delayLine{to: to} }

func (l *delayLine) write(data []byte, delay time.Duration) error {
	if delay == 0 {
		l.close()
		_, err := l.to.Write(data)
		return err
	}
	data, before, done := bytes.Clone(data), l.last, make(chan struct{})
	l.last = done
	time.AfterFunc(delay, func() {
		defer close(done)
		if before != nil {
			<-before
		}
		_, _ = l.to.Write(data) // The other direction notices a broken connection.
	})
	return nil
}

// close waits for the delayed writes.
func (l *delayLine) close() {
	if l.last != nil {
		<-l.last
	}
}
