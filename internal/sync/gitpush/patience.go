package gitpush

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
)

// patience outlasts the election of a new leader, as the client's own retries do.
const patience = 15 * time.Second

// errUnanswered marks a write that may have landed. It isn't sent again as it is, since it may have been undone by now.
var errUnanswered = errors.New("no answer came")

func markUnanswered(err error) error {
	if client.IsUnanswered(err) {
		return fmt.Errorf("%w: %w", errUnanswered, err)
	}
	return err
}

// Patiently calls do again while a write of its Push goes unanswered. Each call must read the server and the source anew.
func Patiently(ctx context.Context, do func() error) error {
	waits := backoff.NewExponentialBackOff()
	waits.InitialInterval = 50 * time.Millisecond
	err := do()
	giveUp := time.Now().Add(patience)
	for errors.Is(err, errUnanswered) && time.Now().Before(giveUp) && wait.Sleep(ctx, waits.NextBackOff()) {
		err = do()
	}
	return err
}
