package objstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/minio-go/v7"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/trickle"
	"github.com/spur-search/spur/internal/store/frame"
)

// checksumKey names the metadata that holds the whole object's XXH64.
const checksumKey = "Xxh64"

// s3Store spreads requests over hosts, and gets past one that is down, silent
// or has yet to be refilled.
type s3Store struct {
	bucket string
	// prefix is empty, or ends with a slash.
	prefix string
	hosts  *hosts
	// endpoints holds the store as each host alone serves it, if there are several.
	endpoints map[*host]Endpoint
	// disagree says that the last check of a write found an endpoint without it. samples spaces the checks that no write waits for.
	disagree atomic.Bool
	samples  rate.Sometimes
	// location has the endpoints, the bucket and the prefix.
	location string
	// listEverywhere is as in S3Config.
	listEverywhere bool
	// deletes counts this process's calls of Delete.
	deletes atomic.Int64
}

func formatChecksum(sum uint64) string { return strconv.FormatUint(sum, 16) }

// Put gives each attempt a name of its own, so the one that is cancelled can't
// touch the one that was answered.
func (s *s3Store) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	drawn := NewName(cluster, kind, begun)
	if err := CheckPut(drawn, data); err != nil {
		return "", err
	}
	u, err := newUpload(ctx, data)
	if err != nil {
		return "", err
	}
	defer u.body.end()
	var attempts atomic.Int32
	name, err := try(ctx, s.hosts, putHedgeDelay(ctx, u.size), func(a *attempt) (string, error) {
		name := NameOfAttempt(drawn, int(attempts.Add(1)-1))
		err := s.write(a, name, u)
		if err != nil && a.disputed.Load() {
			// No collector lists the wrong bucket. If this fails, the write's own error still says more.
			_ = a.RemoveObject(a.ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
		}
		return name, err
	})
	return name, describe("put a", kind, err)
}

// PutAs makes its attempts one after another, since they share a name.
func (s *s3Store) PutAs(ctx context.Context, name string, data []byte) error {
	if err := CheckPut(name, data); err != nil {
		return err
	}
	u, err := newUpload(ctx, data)
	if err != nil {
		return err
	}
	defer u.body.end()
	var turn sync.Mutex
	stored := false
	_, err = try(ctx, s.hosts, putHedgeDelay(ctx, u.size), func(a *attempt) (struct{}, error) {
		turn.Lock()
		defer turn.Unlock()
		if stored {
			return struct{}{}, nil
		}
		err := s.write(a, name, u)
		stored = err == nil
		if !stored && !isThrottled(err) && !errors.Is(err, syscall.ECONNREFUSED) {
			tellUnanswered(ctx)
		}
		return struct{}{}, err
	})
	return describe("put", name, err)
}

// upload is what the attempts to store one object share.
type upload struct {
	body             *loan
	size             int64
	sha256, checksum string
	md5              []byte
}

func newUpload(ctx context.Context, data []byte) (*upload, error) {
	signed, etag, sum := sha256.New(), md5.New(), xxhash.New()
	hashes := io.MultiWriter(signed, etag, sum)
	err := trickle.Each(ctx, data, func(_ int, piece []byte) error {
		_, err := hashes.Write(piece)
		return err
	})
	return &upload{
		body: &loan{data: data}, size: int64(len(data)),
		sha256: hex.EncodeToString(signed.Sum(nil)), md5: etag.Sum(nil), checksum: formatChecksum(sum.Sum64()),
	}, err
}

// write is one attempt to store an object.
func (s *s3Store) write(a *attempt, name string, u *upload) error {
	if err := s.send(a, name, u); err != nil {
		return err
	}
	return s.checkWrite(a, name)
}

// send makes one PUT. The server checks the signed SHA-256, and a bucket with Object Lock demands the MD5.
//
// A 200 may come from a proxy that stored nothing, so it counts only with the content's
// MD5 as its ETag. A bucket that encrypts gives other ETags, and is asked for the object.
func (s *s3Store) send(a *attempt, name string, u *upload) error {
	options := minio.PutObjectOptions{UserMetadata: map[string]string{checksumKey: u.checksum}, DisableContentSha256: true}
	body := trickle.Reader(a.ctx, io.NewSectionReader(u.body, 0, u.size))
	answer, err := a.PutObject(a.ctx, s.bucket, s.prefix+name, body, u.size, base64.StdEncoding.EncodeToString(u.md5), u.sha256, options)
	if err != nil || strings.EqualFold(answer.ETag, hex.EncodeToString(u.md5)) {
		return err
	}
	stored, err := s.stat(a, name)
	if err != nil && !isAbsent(err) {
		return fmt.Errorf("the PUT was answered, but the object isn't there, or can't be looked up: %w", err)
	}
	if err != nil || stored.Size != u.size || stored.UserMetadata[checksumKey] != u.checksum {
		return errors.New("the PUT was answered, but the object isn't there; is a proxy answering in the store's place?")
	}
	return nil
}

// stat makes one HEAD. Its answer has no body to hold a code, so a 503 is taken for S3's usual one.
func (s *s3Store) stat(a *attempt, name string) (minio.ObjectInfo, error) {
	info, err := a.StatObject(a.ctx, s.bucket, s.prefix+name, minio.StatObjectOptions{})
	answer := minio.ToErrorResponse(err)
	if answer.StatusCode == http.StatusServiceUnavailable {
		answer.Code = slowDown
		return info, answer
	}
	return info, err
}

func isAbsent(err error) bool { return minio.ToErrorResponse(err).Code == minio.NoSuchKey }

// confirmAbsent asks again with a GET, whose 404 shows who sent it.
func (s *s3Store) confirmAbsent(a *attempt, name string) error {
	body, _, _, err := a.GetObject(a.ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	_ = body.Close() // Nothing was written to it.
	return errors.New("a HEAD was told that the object is absent, and a GET that it is there")
}

// loan is a caller's slice, which net/http may go on reading for an attempt that
// lost, even after Put has returned.
type loan struct {
	mu   sync.Mutex
	data []byte
}

func (l *loan) ReadAt(p []byte, offset int64) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return bytes.NewReader(l.data).ReadAt(p, offset)
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.data = nil
}

func (s *s3Store) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	if _, err := RangeLength(name, MaxObject, offset, length); err != nil {
		return nil, err
	}
	data, err := try(ctx, s.hosts, usualHedgeDelay, func(a *attempt) ([]byte, error) { return s.get(a, name, offset, length) })
	return data, describe("get", name, err)
}

func (s *s3Store) get(a *attempt, name string, offset, length int64) ([]byte, error) {
	if length == 0 {
		return nil, s.checkEmptyRange(a, name, offset, length)
	}
	var options minio.GetObjectOptions
	if length > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, info, header, err := a.GetObject(a.ctx, s.bucket, s.prefix+name, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, s.checkEmptyRange(a, name, offset, length)
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	if info.Size < 0 {
		a.extend(TransferTime(MaxObject))
		return readUnsized(name, body, header, info.UserMetadata[checksumKey], offset, length)
	}
	size, err := objectSize(header, offset, info.Size)
	if err != nil {
		return nil, err
	}
	if length, err = RangeLength(name, size, offset, length); err != nil {
		return nil, err
	}
	if info.Size != length || length > MaxObject {
		return nil, fmt.Errorf("asked for %d bytes and was offered %d", length, info.Size)
	}
	a.extend(TransferTime(length))
	data := make([]byte, length)
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, fmt.Errorf("the body was cut short: %w", err)
	}
	if want := info.UserMetadata[checksumKey]; length == size && want != "" && want != formatChecksum(xxhash.Sum64(data)) {
		return nil, fmt.Errorf("%w: the body fails its checksum", frame.ErrDamaged)
	}
	return data, nil
}

// readUnsized reads a body that came with no length, as a proxy may send it. One that was cut off may
// look the same as a short or a bad object, so it is taken only if its range or its checksum shows it
// whole, and it never proves damage.
func readUnsized(name string, body io.Reader, header http.Header, checksum string, offset, length int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, MaxObject))
	if err != nil {
		return nil, fmt.Errorf("the body was cut short: %w", err)
	}
	size, err := objectSize(header, offset, int64(len(data)))
	if err != nil {
		return nil, err
	}
	isRange := header.Get("Content-Range") != ""
	wanted, err := RangeLength(name, size, offset, length)
	if err != nil && isRange {
		return nil, err
	}
	isWhole := isRange && wanted < size || checksum == formatChecksum(xxhash.Sum64(data))
	if err != nil || wanted != int64(len(data)) || !isWhole {
		return nil, errors.New("the body came with no length, and may not be whole; does a proxy change the store's answers?")
	}
	return data, nil
}

// objectSize returns the whole object's size, and checks that the body starts at offset.
func objectSize(header http.Header, offset, bodySize int64) (int64, error) {
	var first, last int64
	size, served := bodySize, header.Get("Content-Range")
	if served != "" {
		if _, err := fmt.Sscanf(served, "bytes %d-%d/%d", &first, &last, &size); err != nil {
			return 0, fmt.Errorf("bad Content-Range %q", served)
		}
	}
	if first != offset {
		return 0, fmt.Errorf("asked for offset %d and was offered %d", offset, first)
	}
	return size, nil
}

// checkEmptyRange judges a range that holds no bytes, which HTTP can't ask for.
func (s *s3Store) checkEmptyRange(a *attempt, name string, offset, length int64) error {
	info, err := s.stat(a, name)
	if isAbsent(err) {
		return s.confirmAbsent(a, name)
	}
	if err != nil {
		return err
	}
	if length, err = RangeLength(name, info.Size, offset, length); err == nil && length > 0 {
		return errors.New("a valid range was refused")
	}
	return err
}

// Stamp is the object's Last-Modified.
func (s *s3Store) Stamp(ctx context.Context, name string) (int64, error) {
	if err := checkName(name); err != nil {
		return 0, err
	}
	stamp, err := try(ctx, s.hosts, usualHedgeDelay, func(a *attempt) (int64, error) {
		info, err := s.stat(a, name)
		if isAbsent(err) {
			return 0, s.confirmAbsent(a, name)
		}
		return info.LastModified.UnixNano(), err
	})
	return stamp, describe("get", name, err)
}

func (s *s3Store) Delete(ctx context.Context, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	s.beforeDelete(ctx, name)
	return s.remove(ctx, name)
}

func (s *s3Store) remove(ctx context.Context, name string) error {
	_, err := try(ctx, s.hosts, usualHedgeDelay, func(a *attempt) (struct{}, error) {
		return struct{}{}, a.RemoveObject(a.ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
	})
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return describe("delete", name, err)
}

func describe(verb, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("object store: %s %s: %w", verb, name, err)
}
