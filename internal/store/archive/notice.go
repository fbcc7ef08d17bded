package archive

import (
	"context"
	"encoding/json"
	"log/slog"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
)

// Notice is a message from one process to the others that share a store. It lies among the archive's objects, but List leaves it out.
// Its name has all but its body, so one listing shows who is at work.
type Notice struct {
	Name    string
	Kind    NoticeKind
	Subject string
	// Written is by the writer's clock.
	Written time.Time
}

// NoticeKind says what a Notice is about.
type NoticeKind string

// post stores a notice. subject holds only letters, digits and "-".
func (k NoticeKind) post(ctx context.Context, store objstore.Store, cluster, subject string, body []byte) (name string, _ error) {
	label := strings.Join([]string{cluster, string(k), subject}, "_")
	return store.Put(ctx, objstore.Archive, label, uint64(time.Now().UnixMilli()), body)
}

// PostJSON stores a notice whose body is a value and its checksum.
func (k NoticeKind) PostJSON(ctx context.Context, store objstore.Store, cluster, subject string, value any) (name string, _ error) {
	body, err := json.Marshal(value)
	if err != nil {
		return "", err
	}
	return k.post(ctx, store, cluster, subject, frame.Seal(body, 0))
}

// ReadJSON reads an object that holds JSON and its checksum.
func ReadJSON(ctx context.Context, store objstore.Store, name string, into any) error {
	data, err := objstore.Read(ctx, store, name, 0, -1)
	if err != nil {
		return err
	}
	data, err = frame.Unseal(data)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, into)
}

// ListNotices returns a cluster's notices of every kind.
func ListNotices(ctx context.Context, store objstore.Store, cluster string) (notices []Notice, _ error) {
	err := store.ListArchive(ctx, func(name string) error {
		_, label, writtenMs, _ := objstore.ParseName(name)
		if fields := strings.Split(label, "_"); len(fields) == 3 && fields[0] == cluster {
			notices = append(notices, Notice{Name: name, Kind: NoticeKind(fields[1]), Subject: fields[2], Written: time.UnixMilli(int64(writtenMs))})
		}
		return nil
	})
	return notices, err
}

// IsWithin reports whether a notice is younger than some age. One from a clock that is far ahead isn't, or it would outlast its writer.
func (n Notice) IsWithin(age time.Duration) bool { return time.Since(n.Written).Abs() < age }

// withdrawTime is how long a process that is told to stop spends on removing its notices. Any that it leaves lapse.
const withdrawTime = 3 * time.Second

// Keep posts a notice, and again at each interval with the subject of that moment, until withdraw is called.
// It fails only if the first can't be posted.
func (k NoticeKind) Keep(ctx context.Context, store objstore.Store, cluster string, every time.Duration, subject func() string) (withdraw func(), _ error) {
	first, err := k.post(ctx, store, cluster, subject(), []byte(magic))
	if err != nil {
		return nil, err
	}
	posted := []string{first}
	renewing, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for wait.Sleep(renewing, every) {
			name, err := k.post(renewing, store, cluster, subject(), []byte(magic))
			if err != nil {
				slog.Debug("can't renew a notice", "kind", k, "error", err)
				continue
			}
			posted = append(posted, name)
			// The last two stay, since a listing may miss both an object that comes and one that goes meanwhile.
			if len(posted) > 2 {
				_ = store.Delete(renewing, posted[0]) // It lapses anyway.
				posted = posted[1:]
			}
		}
	}()
	return func() {
		stop()
		<-stopped
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawTime)
		defer cancel()
		for _, name := range posted {
			_ = store.Delete(ctx, name)
		}
	}, nil
}
