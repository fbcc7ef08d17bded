package shard

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// sampledDocs tell to within a few percent how much of a segment another has.
	sampledDocs = 512
	// A segment is sent if at least one in sentShare of its docs is wanted. A merge reads all of its postings, which would otherwise cost more than indexing.
	sentShare = 4
	// twinPause spaces out the questions to a twin that is at work.
	twinPause = time.Second
)

// Twin calls SendRebuilt on another replica of the shard, and gives take each piece.
type Twin func(ctx context.Context, req *wire.RebuiltRequest, take func(*wire.RebuiltPiece) error) error

// Upgrader sees to it that a shard's text is indexed again by one replica, and not by each.
//
// Before a replica indexes an outdated segment, it asks its twins for their segments with the same blobs. It merges their
// docs in place of its own, and indexes only what they lack. It answers searches all the while, and its own locations still
// decide which docs it keeps. A blob's id stands for its bytes, so the result is the same as without a twin.
//
// If neither replica has done the work, the one in the older process does it, and the other waits. That order has no cycle,
// whatever the clocks say. A twin that is down, of an earlier release or failing is never waited for.
type Upgrader struct {
	state *state
	maker *partMaker

	twins atomic.Pointer[func(context.Context) []Twin]
	// failing says that the last attempt at an outdated segment has failed.
	failing atomic.Bool
	// notBefore is when to ask again, after a twin was at work. It is under state.write.
	notBefore time.Time
}

// SetTwins gives the function that lists the other replicas. It has one caller at a time.
func (u *Upgrader) SetTwins(list func(context.Context) []Twin) { u.twins.Store(&list) }

// SendRebuilt answers a twin. It sends the segments that are worth the twin's while, unless this replica is yet to make some of them.
func (u *Upgrader) SendRebuilt(ctx context.Context, req *wire.RebuiltRequest, send func(*wire.RebuiltPiece) error) error {
	var wanted []content
	defer func() {
		for _, c := range wanted {
			c.drop()
		}
	}()
	err := u.state.call(ctx, func(context.Context) error {
		snap, err := u.state.snapshot()
		if err != nil {
			return err
		}
		defer snap.Release()
		for _, c := range snap.contents {
			if isWorthSending(c, req) && c.holdIfKept() {
				wanted = append(wanted, c)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(wanted, content.Outdated) && release.Started() < req.Started && !u.failing.Load() {
		return send(&wire.RebuiltPiece{AtWork: true})
	}
	for _, c := range wanted {
		if c.Outdated() {
			continue
		}
		if err := sendFile(ctx, c.files[0], send); err != nil {
			return err
		}
	}
	return nil
}

func isWorthSending(c content, req *wire.RebuiltRequest) bool {
	hits := 0
	for _, id := range req.Sample {
		if len(id) != len(blob.ID{}) {
			continue
		}
		if _, found := c.Find(blob.ID(id)); found {
			hits++
		}
	}
	return hits > 0 && c.written.Load() && sentShare*hits*int(req.Docs) >= len(req.Sample)*int(c.Len())
}

// sendFile reads as a merge would, so searches go first.
func sendFile(ctx context.Context, file disk.Stored, send func(*wire.RebuiltPiece) error) error {
	reader, err := file.OpenReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	for at := int64(0); at < reader.Size(); at += scrubPiece {
		piece := &wire.RebuiltPiece{Data: make([]byte, min(scrubPiece, reader.Size()-at)), EndsFile: at+scrubPiece >= reader.Size()}
		err := sched.Process.Whole(ctx, sched.Merging, func() error {
			_, err := reader.ReadAt(piece.Data, at)
			return err
		})
		if err == nil {
			err = send(piece)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var errTwinAtWork = errors.New("a twin is indexing the same text")

// fetch returns a twin's segments with the docs of an outdated one, as parts that the caller must let go.
// It fails only with errTwinAtWork. After any other trouble, the caller indexes what it didn't get.
func (u *Upgrader) fetch(ctx context.Context, old *segment.Segment) (got []content, err error) {
	list := u.twins.Load()
	if list == nil {
		return nil, nil
	}
	req := &wire.RebuiltRequest{Docs: old.Len(), Started: release.Started()}
	sampled := uint64(min(sampledDocs, old.Len()))
	for i := range sampled {
		id := old.Key(uint32(i * uint64(old.Len()) / sampled)).ID
		req.Sample = append(req.Sample, id[:])
	}
	sched.Away(ctx, func() {
		for _, twin := range (*list)(ctx) {
			from := download{maker: u.maker}
			trouble := twin(ctx, req, from.take)
			got = from.end()
			switch {
			case len(got) > 0:
				err = nil
				return
			case errors.Is(trouble, errTwinAtWork):
				err = trouble
			case trouble != nil:
				slog.Info("a twin gives no text that it has indexed again", "reason", trouble)
			}
		}
	})
	return got, err
}

// download writes a twin's segments into the shard's folder. A crash leaves them as it does a merge's output.
type download struct {
	maker *partMaker
	whole []content
	// file is nil between segments.
	file disk.WriteFile
	at   place
}

func (d *download) take(piece *wire.RebuiltPiece) (err error) {
	if piece.AtWork {
		return errTwinAtWork
	}
	if d.file == nil {
		d.at = d.maker.newPlace(true)
		if d.file, err = d.at.base.Disk.Create(d.at.target(segmentExt).Name); err != nil {
			d.file = nil
			return err
		}
	}
	if _, err := d.file.Write(piece.Data); err != nil || !piece.EndsFile {
		return err
	}
	err = errors.Join(d.file.Sync(), d.file.Close())
	d.file = nil
	var seg *segment.Segment
	if err == nil {
		seg, err = segment.Open(d.at.target(segmentExt))
	}
	if err != nil {
		d.at.target(segmentExt).Remove()
		return err
	}
	c := d.at.content(seg)
	if c.Outdated() { // The twin is of an earlier release.
		c.letGo()
		return errors.New("its segment is outdated too")
	}
	d.whole = append(d.whole, c)
	return nil
}

// end removes a segment that was cut short, and returns the others.
func (d *download) end() []content {
	if d.file != nil {
		_ = d.file.Close()
		d.at.target(segmentExt).Remove()
	}
	return d.whole
}
