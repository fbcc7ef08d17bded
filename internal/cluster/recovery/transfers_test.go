package recovery

import (
	"context"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// distantPart is a store in which every name has the same bytes. A request takes 50 ms, and carries 90 MB a second.
type distantPart struct {
	objstore.Store
	data []byte
}

func (s distantPart) travel() {
	time.Sleep(50*time.Millisecond + time.Duration(len(s.data))*time.Second/90e6)
}

func (s distantPart) Get(context.Context, string, int64, int64) ([]byte, error) {
	s.travel()
	return s.data, nil
}

func (s distantPart) PutAs(context.Context, string, []byte) error {
	s.travel()
	return nil
}

// BenchmarkLargeFile has one machine copy a checkpoint's file of 2 GiB. It leaves out the S3 client's own hashing.
func BenchmarkLargeFile(b *testing.B) {
	store, file, sum := distantPart{data: make([]byte, 16<<20)}, &wire.CheckpointFile{}, sha256.New()
	for i := range 128 {
		file.Parts, file.Size = append(file.Parts, fmt.Sprint(i)), file.Size+uint64(len(store.data))
		sum.Write(store.data)
	}
	file.Checksum = sum.Sum(nil)
	b.SetBytes(int64(file.Size))
	for b.Loop() {
		_, err := newTransfers(store).copyOne(b.Context(), item{File: file}, func(_ item, name string, data []byte) error {
			return putAndReadBack(b.Context(), store, name, data, func() {})
		})
		require.NoError(b, err)
	}
}
