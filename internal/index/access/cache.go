package access

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

// The file is described in docs/formats/access.md.
const (
	cacheMagic   = "SPURACC\x01"
	recordPage   = 1
	recordUpdate = 2
	// maxRecord is far above a page, or the changes of one entry of the log.
	maxRecord = 16 << 20
	// The file is written anew once its updates take a quarter as much as its pages, and at least leastRewrite.
	leastRewrite = 1 << 20
)

var errBadCache = fmt.Errorf("access table: %w", frame.ErrDamaged)

// Cache keeps a Table on disk: a copy of it, and then the updates since.
type Cache struct {
	path  string
	table *Table

	mu sync.Mutex
	// unsaved holds the updates that changed something since the last Save, and last the newest of any kind.
	unsaved []*wire.Update
	last    *wire.Update

	// file is the zero value if the next Save must write a new one. Only Save uses it.
	file cacheFile
}

// cacheFile is how far a file has been written, or read and found good.
type cacheFile struct {
	// salt is that of the next record. It counts up, so that no record passes in another's place.
	salt            frame.Salt
	size, pageBytes int64
}

// NewCache returns a cache that will replace the file at path with a table.
func NewCache(path string, table *Table) *Cache { return &Cache{path: path, table: table} }

// OpenCache reads the file at path, up to its first bad record. The table is then exactly as it was
// after the log entry at its Position, and the caller must check that its log has that entry.
func OpenCache(path string) (*Cache, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	in, header := bufio.NewReaderSize(file, 1<<20), make([]byte, len(cacheMagic)+4)
	if _, err := io.ReadFull(in, header); err != nil {
		return nil, errBadCache
	}
	// No checksum covers the version, but the table is fetched again whichever error this gives.
	if _, err := frame.CutMagic(header, cacheMagic); err != nil {
		return nil, fmt.Errorf("access table: %w", err)
	}
	c := NewCache(path, NewTable())
	c.file = cacheFile{salt: frame.Salt(binary.LittleEndian.Uint32(header[len(cacheMagic):])), size: int64(len(header))}
	for err == nil {
		err = c.readRecord(in)
	}
	// Updates follow the last page, so one that is as new as the pages proves them all.
	if c.last == nil || c.last.Epoch != c.table.Epoch() {
		return nil, errBadCache
	}
	c.table.hashes = []uint64{c.last.Hash} // Pages of earlier releases have none.
	return c, nil
}

func (c *Cache) readRecord(in io.Reader) error {
	var length uint32
	if err := binary.Read(in, binary.LittleEndian, &length); err != nil || length > maxRecord {
		return errBadCache
	}
	sealed := make([]byte, length)
	if _, err := io.ReadFull(in, sealed); err != nil {
		return err
	}
	body, err := c.file.salt.Unseal(sealed)
	if err != nil || len(body) == 0 {
		return errBadCache
	}
	page, update := &wire.AccessPage{}, &wire.Update{}
	switch {
	case body[0] == recordPage && c.last == nil && page.UnmarshalVT(body[1:]) == nil:
		c.table.Load(page)
	case body[0] == recordUpdate && update.UnmarshalVT(body[1:]) == nil:
		c.table.Apply(update)
		c.last = update
	default:
		return errBadCache
	}
	c.file.count(body[0], len(sealed))
	return nil
}

func (f *cacheFile) count(kind byte, sealed int) {
	f.salt++
	f.size += int64(4 + sealed)
	if kind == recordPage {
		f.pageBytes = f.size
	}
}

// Table returns the table, which must be changed only through the cache.
func (c *Cache) Table() *Table { return c.table }

// Apply is Table.Apply, and remembers the update for Save.
func (c *Cache) Apply(u *wire.Update) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if u.Epoch <= c.table.Epoch() {
		return
	}
	c.table.Apply(u)
	c.last = &wire.Update{
		History: u.History, Epoch: u.Epoch, Hash: u.Hash, Writer: u.Writer, SnapshotHorizon: c.table.Horizon(), Lists: u.Lists, Access: u.Access,
	}
	if len(u.Lists)+len(u.Access) > 0 {
		c.unsaved = append(c.unsaved, c.last)
	}
}

// Last returns what the cache keeps of the newest update that it has read or applied, or nil. The caller must not change it.
func (c *Cache) Last() *wire.Update {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last
}

// take returns the updates to append. The last is the newest, whether or not it changed anything.
func (c *Cache) take() []*wire.Update {
	c.mu.Lock()
	defer c.mu.Unlock()
	updates := c.unsaved
	c.unsaved = nil
	if c.last != nil && (len(updates) == 0 || updates[len(updates)-1] != c.last) {
		updates = append(updates, c.last)
	}
	return updates
}

// Save brings the file up to date. Apply may go on meanwhile, but not another Save. Updates
// aren't flushed to the disk: a crash leaves an older table, which the log brings forward.
func (c *Cache) Save() (err error) {
	updates := c.take()
	switch f := c.file; {
	case len(updates) == 0:
		return nil // Nothing says which log the table is from.
	case f.size == 0 || f.size-f.pageBytes > max(leastRewrite, f.pageBytes/4):
		err = c.rewrite()
	default:
		err = c.extend(updates)
	}
	if err != nil {
		c.file = cacheFile{}
	}
	return err
}

func (c *Cache) extend(updates []*wire.Update) error {
	file, err := os.OpenFile(c.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	// Whatever follows a bad record must not come back to life behind the one that replaces it.
	err = file.Truncate(c.file.size)
	if err == nil {
		err = c.writeUpdates(io.NewOffsetWriter(file, c.file.size), updates)
	}
	return errors.Join(err, file.Close())
}

func (c *Cache) rewrite() error {
	file, err := os.OpenFile(c.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(c.writeWhole(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), c.path)
}

func (c *Cache) writeWhole(out io.Writer) error {
	salt := frame.NewSalt()
	header := binary.LittleEndian.AppendUint32([]byte(cacheMagic), uint32(salt))
	c.file = cacheFile{salt: salt, size: int64(len(header))}
	if _, err := out.Write(header); err != nil {
		return err
	}
	if err := c.table.Copy(func(page *wire.AccessPage) error { return c.writeRecord(out, recordPage, page) }); err != nil {
		return err
	}
	return c.writeUpdates(out, c.take())
}

func (c *Cache) writeUpdates(out io.Writer, updates []*wire.Update) error {
	buffered := bufio.NewWriter(out)
	for _, update := range updates {
		if err := c.writeRecord(buffered, recordUpdate, update); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

func (c *Cache) writeRecord(out io.Writer, kind byte, message interface{ MarshalVT() ([]byte, error) }) error {
	body, err := message.MarshalVT()
	if err != nil {
		return err
	}
	record := c.file.salt.Seal(append([]byte{0, 0, 0, 0, kind}, body...), 4)
	binary.LittleEndian.PutUint32(record, uint32(len(record)-4))
	c.file.count(kind, len(record)-4)
	_, err = out.Write(record)
	return err
}
