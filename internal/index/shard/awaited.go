package shard

import (
	"bytes"
	"context"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

// classifyAwaited ends the staging of a batch. An op can't be classified without its content,
// which may arrive later, in another slice or with an earlier push. Of the batch with the op and
// the batch with the content, the one that gets here last classifies it. So Apply, which blocks
// the whole replica, never has to read a text. It returns the pushes whose events it may have classified.
func (s *Stager) classifyAwaited(ctx context.Context, p *stagedPush, unclassified []locations.Event, ops []*wire.Op) (helped []*stagedPush, err error) {
	waiting := s.await(p, unclassified, ops)
	if len(waiting) == 0 {
		return nil, nil
	}
	snap, err := s.state.snapshot() // After await, so it has the content of each batch that missed these events.
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	for push, blobs := range waiting {
		for _, id := range blobs {
			if err := sched.Pause(ctx); err != nil {
				return nil, err
			}
			if err := s.classifyWaiting(ctx, push, newClassifier(snap.version, id)); err != nil {
				return nil, err
			}
		}
		helped = append(helped, push)
	}
	return helped, nil
}

// await notes the blobs that p's events lack, and returns those of ops that each push has lacked.
func (s *Stager) await(p *stagedPush, unclassified []locations.Event, ops []*wire.Op) map[*stagedPush][]blob.ID {
	s.state.write.Lock()
	defer s.state.write.Unlock()
	for _, e := range unclassified {
		p.awaited[e.Blob] = true
	}
	if len(unclassified) > 0 && s.staged[p.seq] == p {
		s.awaiting[p.seq] = p
	}
	waiting := map[*stagedPush][]blob.ID{}
	for _, push := range s.awaiting {
		for _, op := range ops {
			if id := blob.ID(op.Blob); push.awaited[id] {
				waiting[push] = append(waiting[push], id)
			}
		}
	}
	return waiting
}

// classifyWaiting makes the events that wait for one blob ready to publish, if its content has come.
// The pusher decides how long that takes, and Apply needs p's lock. So it works on a copy of the events, without the lock.
func (s *Stager) classifyWaiting(ctx context.Context, p *stagedPush, file *classifier) error {
	defer file.free()
	events := p.waitingFor(file.id)
	if len(events) == 0 || !file.readText() {
		return nil
	}
	for len(events) > 0 {
		for i := range events {
			if err := sched.Pause(ctx); err != nil {
				return err
			}
			if !file.classify(&events[i]) {
				return nil
			}
		}
		if doc, needed := file.newCopy(); needed {
			if err := s.addContent(ctx, []segment.Doc{doc}); err != nil {
				return err
			}
		}
		p.endWait(file.id, events)
		events = p.waitingFor(file.id)
	}
	return nil
}

// waitingFor returns a copy of the events that wait for a blob.
func (p *stagedPush) waitingFor(id blob.ID) []locations.Event {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.unclassified[id])
}

// endWait puts what waitingFor gave, once it is classified, in place of the events that wait.
// It does nothing if another batch has done that meanwhile, or if the push is over.
func (p *stagedPush) endWait(id blob.ID, classified []locations.Event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	waiting := p.unclassified[id]
	isSame := func(a, b locations.Event) bool { return a.Attributes == b.Attributes && bytes.Equal(a.Path, b.Path) }
	if len(waiting) < len(classified) || !slices.EqualFunc(waiting[:len(classified)], classified, isSame) {
		return
	}
	p.loose = append(p.loose, classified...)
	p.unclassified[id] = waiting[len(classified):]
	if len(waiting) == len(classified) {
		delete(p.unclassified, id)
	}
}
