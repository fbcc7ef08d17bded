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
// A push's objects are the exception, since the catalogs' leader proves those at less cost: see ProvedLater.

// othersWait is how long a write waits until most endpoints have its object. One that has been silent for as long counts as down.
const othersWait = 5 * time.Second

var errOtherBucket = errors.New("the endpoints don't all serve the same bucket; correct --s3-endpoints")

// sampleEvery spaces the checks of writes that need none. They keep more writes from going astray, and show which hosts are silent.
const sampleEvery = time.Second

type provedLaterKey struct{}

// ProvedLater is for the Puts whose objects count only once an Inquiry has found them in the right bucket.
// Such a Put doesn't wait for the other endpoints, unless they are known to disagree.
func ProvedLater(ctx context.Context) context.Context {
	return context.WithValue(ctx, provedLaterKey{}, true)
}

// checkWrite follows an attempt's PUT.
func (s *s3Store) checkWrite(a *attempt, name string) error {
	others := s.hosts.othersThan(a.host)
	if len(others) == 0 {
		return nil
	}
	isProvedLater := a.ctx.Value(provedLaterKey{}) != nil
	if isProvedLater && !s.disagree.Load() && !a.disputed.Load() {
		s.samples.Do(func() {
			// A denial is noted for later writes. This object must stay, since the endpoint that denies it may be the wrong one.
			go func() { _ = s.checkOthersHave(context.WithoutCancel(a.ctx), a.host, others, name) }()
		})
		return nil
	}
	a.extend(othersWait)
	return s.checkOthersHave(a.ctx, a.host, s.hosts.witnessesOf(a.host), name)
}

// checkOthersHave fails if one of others denies an object that was just stored through writer. A write needs
// no other to be up, unless its host was in a dispute that no answer has settled since.
func (s *s3Store) checkOthersHave(ctx context.Context, writer *host, others []*host, name string) error {
	asking, cancel := context.WithTimeout(ctx, othersWait)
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
			_, err := look.ask(asking, other)
			answers <- answer{other, err}
		}()
	}
	confirmed := 0
	for range others {
		answer := <-answers
		if errors.Is(answer.err, ErrNotFound) {
			s.disagree.Store(true)
			writer.disputed.Store(true)
			answer.from.disputed.Store(true)
			return fmt.Errorf("%s lacks what %s has just stored: %w", answer.from.EndpointURL().Host, writer.EndpointURL().Host, errOtherBucket)
		}
		if answer.err != nil {
			continue
		}
		confirmed++
		if confirmed == s.hosts.enough(writer) {
			defer time.AfterFunc(usualHedgeDelay, cancel).Stop() // One paused host must not hold up the write for long.
		}
	}
	if confirmed > 0 {
		s.disagree.Store(false)
		writer.disputed.Store(false)
	}
	if writer.disputed.Load() {
		return errors.New("no other endpoint answers, and the last that did served another bucket; correct --s3-endpoints")
	}
	return ctx.Err()
}

func (h *hosts) othersThan(writer *host) []*host {
	return slices.DeleteFunc(slices.Clone(h.list), func(other *host) bool { return *other.EndpointURL() == *writer.EndpointURL() })
}

// enough returns how many other endpoints make over half with the writer. Fewer might all serve one wrong bucket.
func (h *hosts) enough(writer *host) int { return (len(h.othersThan(writer)) + 1) / 2 }

// witnessesOf returns the hosts whose answers a write waits for.
func (h *hosts) witnessesOf(writer *host) []*host {
	return worthAsking(h.othersThan(writer), h.enough(writer), writer)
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
