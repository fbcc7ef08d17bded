package ingest

import (
	"context"
	"os"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
)

// spooledLine is a long line in a temporary file. However slowly it arrives, it holds no memory that another push needs.
type spooledLine struct {
	file         *os.File
	number, size int

	budgets *Ingester
	from    account
	// The tickets hold so many bytes of spoolBudget. A line that has the overdraft needs no more.
	tickets   []*admit.Ticket
	reserved  int
	overdrawn bool
}

// A line reserves spoolStep bytes at a time. While it lacks them, it tries for the overdraft every overdraftPoll.
const (
	spoolStep     = 4 << 20
	overdraftPoll = 100 * time.Millisecond
)

func (in *Ingester) newSpooledLine(from account, number int) (*spooledLine, error) {
	file, err := createSpoolFile()
	if err != nil {
		return nil, errSpool(err)
	}
	return &spooledLine{file: file, number: number, budgets: in, from: from}, nil
}

// createSpoolFile returns a file without a name, which goes when it is closed, even by a crash.
func createSpoolFile() (*os.File, error) {
	file, err := os.CreateTemp("", "spur-push-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func (l *spooledLine) write(part []byte) error {
	l.size += len(part)
	if l.size > limits.LineBytes {
		return api.Errorf(api.CodeTooLarge, `Use "content_base64" for a file with many escapes, and "oversized": true for one over 100 MiB.`,
			"line %d is over %d MiB", l.number, limits.LineBytes>>20)
	}
	for l.size > l.reserved && !l.overdrawn {
		if err := l.reserve(); err != nil {
			return err
		}
	}
	if _, err := l.file.Write(part); err != nil {
		return errSpool(err)
	}
	return nil
}

// reserve waits for another step of the budget, or for the overdraft.
func (l *spooledLine) reserve() error {
	for began := time.Now(); time.Since(began) < limits.PushQueueTime && l.from.ctx.Err() == nil; {
		ctx, cancel := context.WithTimeout(l.from.ctx, overdraftPoll)
		ticket, err := l.budgets.spool.Enter(ctx, l.from.sender, admit.Need{Memory: spoolStep})
		cancel()
		if err == nil {
			l.tickets, l.reserved = append(l.tickets, ticket), l.reserved+spoolStep
			return nil
		}
		if l.budgets.overdraft.TryAcquire(1) {
			l.overdrawn = true
			return nil
		}
	}
	return busy("this gateway is busy with other large files")
}

// memory is the most that parse takes: the line, its content, and for an unusual line a copy of that.
func (l *spooledLine) memory() int { return 3 * l.size }

func (l *spooledLine) parse() (f file, err error) {
	text := make([]byte, l.size)
	if _, err := l.file.ReadAt(text, 0); err != nil {
		return f, errSpool(err)
	}
	if err := f.parse(text); err != nil {
		return f, badLine(l.number, fileHint, err)
	}
	return f, nil
}

func (l *spooledLine) close() {
	_ = l.file.Close() // Nothing in it is needed any more.
	for _, ticket := range l.tickets {
		ticket.Leave()
	}
	if l.overdrawn {
		l.budgets.overdraft.Release(1)
	}
}

func errSpool(cause error) error {
	return api.Errorf(api.CodeUnavailable, "Nothing has changed. Give the gateway a temporary folder ($TMPDIR) with room, and send the push again.",
		"a large file can't be kept while it arrives: %v", cause)
}
