package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// maxSilence outlasts the longest that a gateway works without a word: the 5 minutes of an export that finds nothing.
const maxSilence = 6 * time.Minute

// roundTrip sends a request, and ends it once the server has neither taken nor given a byte for
// maxSilence, as a paused one doesn't. The time that the caller takes to write or to read doesn't count.
func (l *link) roundTrip(out *http.Request) (*http.Response, error) {
	ctx, giveUp := context.WithCancelCause(out.Context())
	end := func() { giveUp(fmt.Errorf("%s has been silent for %s", l.server.Redacted(), maxSilence)) }
	sending := time.AfterFunc(maxSilence, end)
	out = out.WithContext(ctx)
	if out.Body != nil && out.GetBody == nil {
		out.Body = upload{out.Body, sending}
	}
	resp, err := l.http.Do(out)
	sending.Stop()
	if err != nil {
		giveUp(nil)
		return nil, err
	}
	resp.Body = download{resp.Body, end, giveUp}
	return resp, nil
}

// upload is a streamed body. Its timer runs between reads.
type upload struct {
	io.ReadCloser
	timer *time.Timer
}

func (u upload) Read(p []byte) (int, error) {
	if u.timer.Stop() {
		defer u.timer.Reset(maxSilence)
	}
	return u.ReadCloser.Read(p)
}

// download is an answer's body. It calls end if a read takes too long.
type download struct {
	io.ReadCloser
	end     func()
	release context.CancelCauseFunc
}

func (d download) Read(p []byte) (int, error) {
	timer := time.AfterFunc(maxSilence, d.end)
	defer timer.Stop()
	return d.ReadCloser.Read(p)
}

func (d download) Close() error {
	defer d.release(nil)
	return d.ReadCloser.Close()
}
