package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

// sliceFileName is one that fed33ff0 takes for a leftover. So going back to that release leaves no deleted content behind.
const sliceFileName = "writeaheadslices.segment-%016x"

// A log takes at most one part in freePerLogged of the unclaimed room, since the disk may be shared, and Spur can do without the log.
const freePerLogged = 4

var errShortOfRoom = errors.New("the disk is too full to keep a push's slice until the next save")

// sliceLog is a replica's write-ahead log. It holds the slices that the replica has staged, until a save has their pushes.
// So a replay after a crash needs no bundle for a push that was ever searched here, and the store may be lost in the same crash.
//
// It is only a second copy: whatever is torn, bad or missing is read from the store. docs/formats/shard.md has the layout.
type sliceLog struct {
	dir string
	// syncing lets one call of sync run, which serves those that wait too. So a stalled disk holds one thread.
	syncing sync.Mutex

	mu     sync.Mutex
	files  []*sliceFile
	places map[wire.SliceKey]slicePlace
	// open takes the next record. If it is nil, a file is begun with nextNumber.
	open       *sliceFile
	nextNumber uint64
}

type sliceFile struct {
	path         string
	size, synced int64
	// acceptedBy is an epoch by which the log had accepted every push that relies on the file.
	acceptedBy uint64
}

type slicePlace struct {
	file       *sliceFile
	at, length int64
}

// sliceHeader begins a record. The object's name follows, then a checksum of both, and then the slice, which has its own.
type sliceHeader struct {
	Shard, SliceBytes uint32
	NameBytes         uint16
}

// openSliceLog reads what earlier replicas have left in a folder. They knew of no push after the epoch head.
func openSliceLog(dir string, head uint64) (*sliceLog, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	l := &sliceLog{dir: dir, places: map[wire.SliceKey]slicePlace{}}
	for _, entry := range entries {
		var number uint64
		if _, err := fmt.Sscanf(entry.Name(), sliceFileName, &number); err != nil {
			continue
		}
		file := &sliceFile{path: filepath.Join(dir, entry.Name()), acceptedBy: head}
		l.files, l.nextNumber = append(l.files, file), number+1
		l.index(file)
	}
	return l, nil
}

// index notes a file's records, up to the first whose header can't be read.
func (l *sliceLog) index(file *sliceFile) {
	stored, err := os.Open(file.path)
	if err != nil {
		return
	}
	defer stored.Close()
	var header sliceHeader
	fixed := binary.Size(header)
	for {
		if binary.Read(io.NewSectionReader(stored, file.size, int64(fixed)), binary.LittleEndian, &header) != nil {
			return
		}
		sealed := make([]byte, fixed+int(header.NameBytes)+crc32.Size)
		if _, err := stored.ReadAt(sealed, file.size); err != nil {
			return
		}
		checked, err := frame.Unseal(sealed)
		if err != nil {
			return
		}
		place := slicePlace{file, file.size + int64(len(sealed)), int64(header.SliceBytes)}
		l.places[wire.SliceKey{Object: string(checked[fixed:]), Shard: header.Shard}] = place
		file.size = place.at + place.length
	}
}

// read returns a slice as its bundle has it, if the log has a good copy.
func (l *sliceLog) read(key wire.SliceKey, salt frame.Salt) ([]byte, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	place, found := l.places[key]
	if !found {
		return nil, false
	}
	data, err := place.read(salt)
	if err != nil {
		delete(l.places, key) // So the store's copy is added.
		return nil, false
	}
	return data, true
}

func (p slicePlace) read(salt frame.Salt) ([]byte, error) {
	if p.length == 0 {
		return nil, nil // The bundle has nothing for this shard.
	}
	stored, err := os.Open(p.file.path)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	data := make([]byte, p.length)
	if _, err := stored.ReadAt(data, p.at); err != nil {
		return nil, err
	}
	_, err = salt.Unseal(data)
	return data, err
}

// add keeps a slice for pushes that were accepted by an epoch. It outlasts a power cut once sync has returned.
func (l *sliceLog) add(key wire.SliceKey, data []byte, acceptedBy uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, found := l.places[key]; !found {
		if err := l.appendRecord(key, data); err != nil {
			return err
		}
	}
	file := l.places[key].file
	file.acceptedBy = max(file.acceptedBy, acceptedBy)
	return nil
}

// appendRecord writes over whatever a failed call has left. The caller holds mu.
func (l *sliceLog) appendRecord(key wire.SliceKey, data []byte) error {
	if l.open == nil {
		l.open = &sliceFile{path: filepath.Join(l.dir, fmt.Sprintf(sliceFileName, l.nextNumber))}
		l.files = append(l.files, l.open)
		l.nextNumber++
	}
	header, err := binary.Append(nil, binary.LittleEndian, sliceHeader{key.Shard, uint32(len(data)), uint16(len(key.Object))})
	if err != nil {
		return err
	}
	header = frame.Seal(append(header, key.Object...), 0)
	place := slicePlace{l.open, l.open.size + int64(len(header)), int64(len(data))}
	stored, err := os.OpenFile(l.open.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, headerErr := stored.WriteAt(header, l.open.size)
	_, dataErr := stored.WriteAt(data, place.at)
	if err := errors.Join(headerErr, dataErr, stored.Close()); err != nil {
		return err
	}
	l.places[key], l.open.size = place, place.at+place.length
	return nil
}

// sync makes all that was added durable.
func (l *sliceLog) sync() error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	var failures error
	for file, size := range l.sizes() {
		failures = errors.Join(failures, file.syncTo(size))
	}
	return failures
}

func (l *sliceLog) sizes() map[*sliceFile]int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	sizes := make(map[*sliceFile]int64, len(l.files))
	for _, file := range l.files {
		sizes[file] = file.size
	}
	return sizes
}

// syncTo is called with sliceLog.syncing held.
func (f *sliceFile) syncTo(size int64) error {
	if size == f.synced {
		return nil
	}
	err := durable.Sync(f.path)
	if err == nil && f.synced == 0 {
		err = durable.Sync(filepath.Dir(f.path))
	}
	if err == nil {
		f.synced = size
	}
	return err
}

func (l *sliceLog) isEmpty() bool { return len(l.sizes()) == 0 }

// hasRoom reports whether the log may grow by some bytes, on a disk that has so many free.
func (l *sliceLog) hasRoom(bytes int, free uint64) bool {
	total := int64(bytes)
	for _, size := range l.sizes() {
		total += size
	}
	return uint64(total)*freePerLogged <= free
}

// drop removes all the files.
func (l *sliceLog) drop() error { return l.trim(math.MaxUint64, nil) }

// trim is called once a save has every push that was accepted by an epoch, but for some pending ones. It removes the files that
// no other push relies on. Later slices go to a new file, so that the rest can go in turn.
func (l *sliceLog) trim(epoch uint64, pending []*wire.Push) error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	var failures error
	for _, file := range l.takeNeedless(epoch, pending) {
		if err := os.Remove(file.path); !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func (l *sliceLog) takeNeedless(epoch uint64, pending []*wire.Push) (needless []*sliceFile) {
	isPending := map[string]bool{}
	for _, push := range pending {
		for _, ref := range push.Bundles {
			isPending[ref.Object] = true
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	needed := map[*sliceFile]bool{}
	for key, place := range l.places {
		if place.file.acceptedBy > epoch || isPending[key.Object] {
			needed[place.file] = true
		}
	}
	maps.DeleteFunc(l.places, func(_ wire.SliceKey, place slicePlace) bool { return !needed[place.file] })
	needless = slices.DeleteFunc(l.files, func(file *sliceFile) bool { return needed[file] })
	l.files, l.open = slices.Collect(maps.Keys(needed)), nil
	return needless
}
