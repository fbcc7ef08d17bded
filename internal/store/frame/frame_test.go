package frame_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/frame"
)

func TestRoundTrip(t *testing.T) {
	for _, size := range []int{0, 1, 255, 256, 3 << 20} {
		raw := bytes.Repeat([]byte("x"), size)
		body, err := frame.Unseal(frame.Seal(frame.Compress([]byte("pre"), raw), 3)[3:])
		require.NoError(t, err)
		got, err := frame.Expand(body, size)
		require.NoError(t, err)
		require.Equal(t, string(raw), string(got))
	}
}

func TestExpansionIsBounded(t *testing.T) {
	const size = 1 << 20
	packed := frame.Compress(nil, make([]byte, size))
	_, err := frame.Expand(packed, size-1)
	require.ErrorIs(t, err, frame.ErrDamaged)

	_, n := binary.Uvarint(packed[1:])
	understated := append(binary.AppendUvarint(packed[:1:1], 1000), packed[1+n:]...)
	_, err = frame.Expand(understated, size)
	require.ErrorIs(t, err, frame.ErrDamaged)
}
