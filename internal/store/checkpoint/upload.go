// Package checkpoint copies a folder's files to the object store and back. A
// checkpoint names only its parent's objects and fresh ones, and a download
// gives exactly the bytes that were uploaded, or nothing.
// docs/formats/checkpoint.md describes what is stored.
package checkpoint

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/trickle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// Kind marks the names of checkpoints' objects, and is the format's version.
	Kind = "part1"
	// partSize is the size of every part but a file's last. A 10 GB shard then
	// lists 640 parts, which is 30 KB of a log entry.
	partSize = 16 << 20
	// parallelParts hides the store's latency, in at most 64 MiB a call.
	parallelParts = 4
	// rememberFrom is the size from which a checksum is remembered. A small file
	// may be rewritten within one tick of the clock, and is cheap to read again.
	rememberFrom = 1 << 20
)

// Uploader uploads the checkpoints of one folder. It remembers the checksums of
// its last upload, so that unchanged files aren't read again.
type Uploader struct {
	Store objstore.Store

	mu   sync.Mutex
	last map[string]summed
}

type summed struct {
	info     os.FileInfo
	checksum []byte
}

// upload is the state of one call.
type upload struct {
	put    func(part []byte) (name string, err error)
	puts   *errgroup.Group
	parent map[string]*wire.CheckpointFile
	// spare has the memory of parts that were sent. Otherwise a full shard would make its own size in garbage.
	spare chan []byte
}

// Upload stores files, which are named relative to dir and must not change
// during the call. It reuses what parent (which may be nil) already holds.
// begun is as for objstore.NewName, and epoch is the position that the files hold.
func (u *Uploader) Upload(ctx context.Context, cluster string, begun, epoch uint64, dir string, files []string, parent *wire.Checkpoint) (*wire.Checkpoint, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	seen := map[string]summed{}
	result, err := uploadAll(ctx, u.Store, cluster, begun, epoch, files, parent, func(ctx context.Context, call *upload, name string) (*wire.CheckpointFile, error) {
		return u.file(ctx, call, dir, name, seen)
	})
	if err == nil {
		u.last = seen
	}
	return result, err
}

// File is one file to upload.
type File interface {
	io.ReaderAt
	io.Closer
	Size() int64
}

// UploadImmutable is Upload for files whose names always mean the same bytes, so that what
// parent holds needn't be read. open gives the others, and may check them as they are read.
func UploadImmutable(ctx context.Context, store objstore.Store, cluster string, begun, epoch uint64, files []string, open func(name string) (File, error), parent *wire.Checkpoint) (*wire.Checkpoint, error) {
	return uploadAll(ctx, store, cluster, begun, epoch, files, parent, func(ctx context.Context, call *upload, name string) (*wire.CheckpointFile, error) {
		if old := call.parent[name]; old != nil {
			return old, nil
		}
		source, err := open(name)
		if err != nil {
			return nil, err
		}
		defer source.Close()
		return call.send(ctx, name, source, source.Size())
	})
}

func uploadAll(ctx context.Context, store objstore.Store, cluster string, begun, epoch uint64, files []string, parent *wire.Checkpoint,
	one func(ctx context.Context, call *upload, name string) (*wire.CheckpointFile, error),
) (*wire.Checkpoint, error) {
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(parallelParts - 1) // One more part is being read.
	call := &upload{
		puts: puts, parent: map[string]*wire.CheckpointFile{}, spare: make(chan []byte, parallelParts),
		put: func(part []byte) (string, error) { return store.Put(ctx, cluster, Kind, begun, part) },
	}
	for _, file := range parent.GetFiles() {
		call.parent[file.Name] = file
	}
	result := &wire.Checkpoint{Id: rand.Text(), Parent: parent.GetId(), Epoch: epoch}
	for _, name := range files {
		file, err := one(ctx, call, name)
		if err != nil {
			return nil, fmt.Errorf("upload %s: %w", name, errors.Join(puts.Wait(), err))
		}
		result.Files = append(result.Files, file)
	}
	if err := puts.Wait(); err != nil {
		return nil, fmt.Errorf("upload a checkpoint: %w", err)
	}
	return result, nil
}

func (u *Uploader) file(ctx context.Context, call *upload, dir, name string, seen map[string]summed) (*wire.CheckpointFile, error) {
	if !filepath.IsLocal(name) {
		return nil, errors.New("the name must be relative, and inside the folder")
	}
	source, err := os.Open(filepath.Join(dir, name))
	if err != nil {
		return nil, err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return nil, err
	}
	file, err := u.reuse(call.parent[name], source, info)
	if file == nil && err == nil {
		file, err = call.send(ctx, name, source, info.Size())
	}
	if err != nil {
		return nil, err
	}
	if info.Size() >= rememberFrom {
		seen[name] = summed{info, file.Checksum}
	}
	return file, nil
}

// reuse returns the parent's record of the file, or nil if the file differs.
func (u *Uploader) reuse(old *wire.CheckpointFile, source *os.File, info os.FileInfo) (*wire.CheckpointFile, error) {
	if old == nil || old.Size != uint64(info.Size()) {
		return nil, nil
	}
	known, ok := u.last[old.Name]
	if !ok || !os.SameFile(known.info, info) || known.info.Size() != info.Size() || !known.info.ModTime().Equal(info.ModTime()) {
		var err error
		if known.checksum, err = checksum(source, info.Size()); err != nil {
			return nil, err
		}
	}
	if !bytes.Equal(known.checksum, old.Checksum) {
		return nil, nil
	}
	return old, nil
}

// send starts the upload of each part, which fills in its name. The checksum is of the very bytes sent.
func (u *upload) send(ctx context.Context, name string, source io.ReaderAt, size int64) (*wire.CheckpointFile, error) {
	file := &wire.CheckpointFile{Name: name, Size: uint64(size), Parts: make([]string, (size+partSize-1)/partSize)}
	hash := sha256.New()
	for i := range file.Parts {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		offset := int64(i) * partSize
		part := u.memoryFor(int(min(partSize, size-offset)))
		if err := trickle.Each(ctx, part, func(at int, piece []byte) error {
			_, err := source.ReadAt(piece, offset+int64(at))
			hash.Write(piece)
			return err
		}); err != nil {
			return nil, err
		}
		u.puts.Go(func() (err error) {
			file.Parts[i], err = u.put(part)
			u.spare <- part
			return err
		})
	}
	file.Checksum = hash.Sum(nil)
	return file, nil
}

// memoryFor makes new memory only when none is spare, or in place of some that is too small. So spare always has room for all.
func (u *upload) memoryFor(size int) []byte {
	select {
	case part := <-u.spare:
		return slices.Grow(part[:0], size)[:size]
	default:
		return make([]byte, size)
	}
}

func checksum(file io.ReaderAt, size int64) ([]byte, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, io.NewSectionReader(file, 0, size))
	return hash.Sum(nil), err
}
