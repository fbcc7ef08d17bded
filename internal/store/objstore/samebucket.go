package objstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// An endpoint may serve another bucket of the same name, as an old host or a stale DNS name does. Reads wouldn't show
// that, since they go on to whichever host has the object. So each write is looked for through the other endpoints.
// Nothing here can tell which side is right, so while they disagree, every write fails.

// othersWait is how long a write waits until most endpoints have its object. One that has been silent for as long counts as down.
const othersWait = 5 * time.Second

var errOtherBucket = errors.New("the endpoints don't all serve the same bucket; correct --s3-endpoints")

// doubtFor outlasts the upload of a push, and its wait for the catalog.
const doubtFor = 15 * time.Minute

type forUploadsKey struct{}

// ForUploads is for the Gets of no bytes that check another process's new objects. Those may have been stored while only a
// wrong endpoint answered. So if that may be the one that has such an object, the Get fails if another denies it.
func ForUploads(ctx context.Context) context.Context {
	return context.WithValue(ctx, forUploadsKey{}, true)
}

func isForUploads(ctx context.Context) bool { return ctx.Value(forUploadsKey{}) != nil }

// isInDoubt reports whether an endpoint is in a dispute, or may lately have been the only one to answer.
func (h *hosts) isInDoubt(one *host) bool {
	return one.disputed.Load() || !slices.ContainsFunc(h.othersThan(one), func(other *host) bool { return !other.wasSilentWithin(doubtFor) })
}

// checkOthersHave fails if another endpoint denies an object that an attempt has just stored or found. A write needs
// no other to be up, unless its host was in a dispute that no answer has settled since.
func (s *s3Store) checkOthersHave(a *attempt, name string) error {
	all := s.hosts.othersThan(a.host)
	enough := (len(all) + 1) / 2 // With the writer, that is over half. Fewer might all serve one wrong bucket.
	others := worthAsking(all, enough, a.host)
	if len(others) == 0 {
		return nil
	}
	a.extend(othersWait)
	ctx, cancel := context.WithTimeout(a.ctx, othersWait)
	defer cancel()
	type answer struct {
		from *host
		err  error
	}
	answers := make(chan answer, len(others))
	look := &round[struct{}]{hosts: s.hosts, hedgeDelay: usualHedgeDelay, do: func(other *attempt) (struct{}, error) {
		return struct{}{}, s.checkEmptyRange(other, name, 0, 0)
	}}
	for _, other := range others {
		go func() {
			_, err := look.ask(ctx, other)
			answers <- answer{other, err}
		}()
	}
	confirmed := 0
	for range others {
		answer := <-answers
		if errors.Is(answer.err, ErrNotFound) {
			a.disputed.Store(true)
			answer.from.disputed.Store(true)
			return fmt.Errorf("%s lacks what %s has just stored: %w", answer.from.EndpointURL().Host, a.EndpointURL().Host, errOtherBucket)
		}
		if answer.err != nil {
			continue
		}
		confirmed++
		if confirmed == enough {
			defer time.AfterFunc(usualHedgeDelay, cancel).Stop() // One paused host must not hold up the write for long.
		}
	}
	if confirmed > 0 {
		a.disputed.Store(false)
	}
	if a.disputed.Load() {
		return errors.New("no other endpoint answers, and the last that did served another bucket; correct --s3-endpoints")
	}
	return a.ctx.Err()
}

func (h *hosts) othersThan(writer *host) []*host {
	return slices.DeleteFunc(slices.Clone(h.list), func(other *host) bool { return *other.EndpointURL() == *writer.EndpointURL() })
}

// worthAsking leaves out the endpoints that are down, and those that have just fallen silent if enough others haven't.
func worthAsking(others []*host, enough int, writer *host) []*host {
	if writer.disputed.Load() {
		return others
	}
	answering := slices.DeleteFunc(slices.Clone(others), func(other *host) bool { return other.silentFor(0) && !other.disputed.Load() })
	if len(answering) >= enough {
		return answering
	}
	return slices.DeleteFunc(others, func(other *host) bool { return other.silentFor(othersWait) })
}
