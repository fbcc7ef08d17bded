package objstore_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/test/tier"
)

// fakeS3 is one bucket behind several hosts, each of which can be given a fault.
type fakeS3 struct {
	store   objstore.Store
	config  objstore.S3Config
	hosts   []*fakeHost
	backend *s3mem.Backend
}

type fakeHost struct {
	fault    atomic.Pointer[fault]
	requests atomic.Int64
}

// fault answers a request, given the healthy answer.
type fault func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc)

func newFakeS3(t *testing.T, hosts int, options ...s3mem.Option) *fakeS3 {
	s := &fakeS3{backend: s3mem.New(options...)}
	require.NoError(t, s.backend.CreateBucket("bucket"))
	healthy := gofakes3.New(s.backend).Server().ServeHTTP
	config := objstore.S3Config{Bucket: "bucket", Region: "us-east-1", AccessKey: "access", SecretKey: "secret"}
	for range hosts {
		host := &fakeHost{}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			host.requests.Add(1)
			if fault := host.fault.Load(); fault != nil {
				(*fault)(w, r, healthy)
			} else {
				healthy(w, r)
			}
		}))
		t.Cleanup(server.Close)
		s.hosts, config.Endpoints = append(s.hosts, host), append(config.Endpoints, server.URL)
	}
	s.config = config
	var err error
	s.store, err = objstore.OpenS3(config)
	require.NoError(t, err)
	return s
}

func refusing(status int, code string) fault {
	return func(w http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, code)
	}
}

func silent(_ http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

// rewriting sends the healthy headers, and then whatever send makes of the healthy body.
func rewriting(send func(w http.ResponseWriter, r *http.Request, body []byte)) fault {
	return func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
		recorded := httptest.NewRecorder()
		healthy(recorded, r)
		maps.Copy(w.Header(), recorded.Header())
		w.WriteHeader(recorded.Code)
		send(w, r, recorded.Body.Bytes())
	}
}

var readFaults = map[string]fault{
	"failing":      refusing(http.StatusInternalServerError, "InternalError"),
	"throttling":   refusing(http.StatusServiceUnavailable, "SlowDown"),
	"not refilled": refusing(http.StatusNotFound, "NoSuchKey"),
	"silent":       silent,
	"cut short":    rewriting(func(w http.ResponseWriter, _ *http.Request, body []byte) { _, _ = w.Write(body[:len(body)/2]) }),
	"garbled":      rewriting(func(w http.ResponseWriter, _ *http.Request, body []byte) { _, _ = w.Write(bytes.ToUpper(body)) }),
	"silent in the body": rewriting(func(w http.ResponseWriter, r *http.Request, _ []byte) {
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}),
}

func TestGetSurvivesABadHost(t *testing.T) {
	for name, fault := range readFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newFakeS3(t, 3)
			object := put(t, s.store, "c", []byte("content"))
			bad := s.hosts[0]
			bad.fault.Store(&fault)
			for before := bad.requests.Load(); bad.requests.Load() == before; {
				got, err := s.store.Get(t.Context(), object, 0, -1)
				require.NoError(t, err)
				require.Equal(t, "content", string(got))
			}
		})
	}
}

func TestPutSurvivesABadHost(t *testing.T) {
	for _, name := range []string{"failing", "throttling", "silent"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newFakeS3(t, 2)
			s.hosts[0].fault.Store(new(readFaults[name]))
			for s.hosts[0].requests.Load() == 0 {
				object := put(t, s.store, "c", []byte("content"))
				stored, err := s.backend.HeadObject("bucket", object)
				require.NoError(t, err)
				require.EqualValues(t, len("content"), stored.Size)
			}
		})
	}
}

// Garage erases a key when a PUT to it is cut off just after its data has landed.
func TestACancelledHedgeCannotEraseTheAnsweredPut(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 2)
	var arrived atomic.Int32
	var spare string
	hedged, erased := make(chan struct{}), make(chan error)
	for _, host := range s.hosts {
		host.fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
			switch arrived.Add(1) {
			case 1:
				<-hedged
				healthy(w, r)
			case 2:
				healthy(httptest.NewRecorder(), r)
				close(hedged)
				<-r.Context().Done()
				spare = path.Base(r.URL.Path)
				_, err := s.backend.DeleteObject("bucket", spare)
				erased <- err
			default:
				healthy(w, r)
			}
		})))
	}
	object := put(t, s.store, "c", []byte("content"))
	require.NoError(t, <-erased)
	require.True(t, objstore.AreOfOnePut(object, spare))
	require.False(t, objstore.AreOfOnePut(object, put(t, s.store, "c", []byte("content"))))
	got, err := s.store.Get(t.Context(), object, 0, -1)
	require.NoError(t, err)
	require.Equal(t, "content", string(got))
}

func TestACopyTellsOfAnAttemptThatMayYetLand(t *testing.T) {
	for status, mayLand := range map[int]bool{http.StatusGatewayTimeout: true, http.StatusTooManyRequests: false} {
		s := newFakeS3(t, 1)
		s.hosts[0].fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
			s.hosts[0].fault.Store(nil)
			refusing(status, "Failed")(w, r, healthy)
		})))
		var told atomic.Bool
		ctx := objstore.OnUnanswered(t.Context(), func() { told.Store(true) })
		require.NoError(t, s.store.PutAs(ctx, objstore.NewName("c", "bundle", 1), []byte("content")))
		require.Equal(t, mayLand, told.Load(), status)
	}
}

func TestAStoreThatIsSlowEverywhereGetsFewHedges(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const calls = 200
	s := newFakeS3(t, 3)
	object := put(t, s.store, "c", []byte("content"))
	for _, host := range s.hosts {
		host.fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
			time.Sleep(time.Second)
			healthy(w, r)
		})))
	}
	var reads errgroup.Group
	for range calls {
		reads.Go(func() error {
			_, err := s.store.Get(t.Context(), object, 0, -1)
			return err
		})
	}
	require.NoError(t, reads.Wait())
	requests := s.hosts[0].requests.Load() + s.hosts[1].requests.Load() + s.hosts[2].requests.Load()
	require.Less(t, requests, int64(calls+calls/4))
}

func TestGetNeverReturnsBadBytes(t *testing.T) {
	ignoringRange := fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
		r.Header.Del("Range")
		healthy(w, r)
	})
	for want, c := range map[string]struct {
		fault          fault
		offset, length int64
	}{
		"cut short":     {readFaults["cut short"], 1, 4},
		"checksum":      {readFaults["garbled"], 0, -1},
		"was offered 0": {ignoringRange, 1, -1},
		"was offered 7": {ignoringRange, 0, 3},
		"AccessDenied":  {refusing(http.StatusForbidden, "AccessDenied"), 0, -1},
		"NoSuchBucket":  {refusing(http.StatusNotFound, "NoSuchBucket"), 0, -1},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			s := newFakeS3(t, 1)
			object := put(t, s.store, "c", []byte("content"))
			s.hosts[0].fault.Store(&c.fault)
			_, err := s.store.Get(t.Context(), object, c.offset, c.length)
			require.ErrorContains(t, err, want)
			require.NotErrorIs(t, err, objstore.ErrNotFound)
		})
	}
}

func TestNotFoundNeedsEveryHost(t *testing.T) {
	s := newFakeS3(t, 3)
	s.hosts[2].fault.Store(new(readFaults["failing"]))
	_, err := s.store.Get(t.Context(), "object", 0, -1)
	require.ErrorContains(t, err, "InternalError")
	require.NotErrorIs(t, err, objstore.ErrNotFound)
}

func TestOpenS3ExplainsBadSettings(t *testing.T) {
	for want, spoil := range map[string]func(*objstore.S3Config){
		"at least one endpoint": func(c *objstore.S3Config) { c.Endpoints = nil },
		"http://HOST:PORT":      func(c *objstore.S3Config) { c.Endpoints = []string{"localhost:3900"} },
		"secret key":            func(c *objstore.S3Config) { c.SecretKey = "" },
		`bucket "a/b"`:          func(c *objstore.S3Config) { c.Bucket = "a/b" },
		`prefix "a//b"`:         func(c *objstore.S3Config) { c.Prefix = "a//b" },
	} {
		config := objstore.S3Config{Endpoints: []string{"http://localhost:3900"}, Bucket: "bucket", AccessKey: "a", SecretKey: "s"}
		spoil(&config)
		_, err := objstore.OpenS3(config)
		require.ErrorContains(t, err, want)
	}
}

func TestARefusedDeleteIsAnError(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 1)
	for code, status := range map[string]int{"InternalError": http.StatusInternalServerError, "AccessDenied": http.StatusForbidden} {
		s.hosts[0].fault.Store(new(refusing(status, code)))
		require.ErrorContains(t, s.store.Delete(t.Context(), "object"), code)
	}
}

func TestAPutCountsOnlyIfTheStoreTookIt(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 1)
	s.hosts[0].fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", `"sign-in-page"`)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		fmt.Fprint(w, "sign in")
	})))
	_, err := s.store.Put(t.Context(), "c", "test", 1, []byte("content"))
	require.ErrorContains(t, err, "the object isn't there")
	require.Error(t, objstore.Probe(t.Context(), s.store, "c"))

	// A bucket that encrypts has ETags that aren't the content's MD5.
	s.hosts[0].fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
		recorded := httptest.NewRecorder()
		healthy(recorded, r)
		maps.Copy(w.Header(), recorded.Header())
		w.Header().Set("ETag", `"opaque"`)
		w.WriteHeader(recorded.Code)
		_, _ = w.Write(recorded.Body.Bytes())
	})))
	require.NoError(t, objstore.Probe(t.Context(), s.store, "c"))
}

func TestAnObjectIsDamagedOnlyIfNoHostMayHaveItWhole(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 2)
	object := put(t, s.store, "c", []byte("content"))
	s.hosts[0].fault.Store(new(readFaults["garbled"]))
	for other, damaged := range map[string]bool{"garbled": true, "not refilled": true, "failing": false} {
		s.hosts[1].fault.Store(new(readFaults[other]))
		_, err := s.store.Get(t.Context(), object, 0, -1)
		require.Error(t, err)
		require.Equal(t, damaged, objstore.IsDamage(err), "%s: %v", other, err)
	}
}

func TestAnObjectThatFailsItsChecksumCanBeReadUnchecked(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 1)
	name := put(t, s.store, "example", []byte("one good slice, one bad"))
	stored, err := s.backend.HeadObject("bucket", name)
	require.NoError(t, err)
	spoilt := []byte("one good slice, one bAd")
	_, err = s.backend.PutObject("bucket", name, stored.Metadata, bytes.NewReader(spoilt), int64(len(spoilt)), nil)
	require.NoError(t, err)

	_, err = s.store.Get(t.Context(), name, 0, -1)
	require.True(t, objstore.IsDamage(err), err)
	data, err := objstore.ReadUnchecked(t.Context(), s.store, name)
	require.NoError(t, err)
	require.Equal(t, spoilt, data)
}

func TestAStoreThatSendsNoLastModifiedWorks(t *testing.T) {
	t.Parallel()
	s := newFakeS3(t, 1)
	s.hosts[0].fault.Store(new(fault(func(w http.ResponseWriter, r *http.Request, healthy http.HandlerFunc) {
		recorded := httptest.NewRecorder()
		healthy(recorded, r)
		maps.Copy(w.Header(), recorded.Header())
		w.Header().Del("Last-Modified")
		w.WriteHeader(recorded.Code)
		_, _ = w.Write(recorded.Body.Bytes())
	})))
	object := put(t, s.store, "c", []byte("content"))
	got, err := s.store.Get(t.Context(), object, 0, -1)
	require.NoError(t, err)
	require.Equal(t, "content", string(got))
	stamp, err := s.store.Stamp(t.Context(), object)
	require.NoError(t, err)
	require.Zero(t, stamp)
}

func TestNoTwoAttemptsOfAPutShareAName(t *testing.T) {
	drawn := objstore.NewName("c", "bundle", 7)
	seen := map[string]bool{}
	for attempt := range 1 << 15 {
		name := objstore.NameOfAttempt(drawn, attempt)
		_, _, _, isName := objstore.ParseName(name)
		require.True(t, isName && !seen[name] && objstore.AreOfOnePut(drawn, name), name)
		seen[name] = true
	}
}
