package log_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/test/harness"
)

func TestNotesReachAListenerBeforeAndAfterTheLogHasMoved(t *testing.T) {
	from, to := newPlace(t), newPlace(t)
	poster, listener := moving(from, to), moving(from, to)
	_, err := poster.Append(t.Context(), log.Position{}, []byte("entry"), nil)
	require.NoError(t, err)
	var heard sync.Map
	go listener.Listen(t.Context(), func(note []byte) { heard.Store(string(note), true) })
	passes := func(note string) {
		harness.Eventually(t, note, func(ctx context.Context) error {
			if _, isHeard := heard.Load(note); isHeard {
				return nil
			}
			return errors.Join(errors.New("not heard yet"), poster.Post(ctx, []byte(note)))
		})
	}

	passes("before")
	require.NoError(t, poster.Move(t.Context()))
	head, err := listener.Head(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, head.Epoch, "a note is no entry")
	passes("after")
	require.NoError(t, poster.Post(t.Context(), make([]byte, log.MaxNote)))
	require.Error(t, poster.Post(t.Context(), make([]byte, log.MaxNote+1)))
}
