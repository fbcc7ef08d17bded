package objstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// An endpoint may serve another bucket of the same name, as an old host or a stale DNS name does. Reads wouldn't show
// that, since they go on to whichever host has the object. So each write is looked for through other endpoints.
// Nothing here can tell which side is right, so while they disagree, every write fails.
//
// If every write asked them all, a store could take no more writes with many hosts than with one. So once they have
// all agreed, a write needs only two of them to confirm it, for a while. Only three that turn to the same other bucket within that time could pass.

const (
	// othersWait is how long a write waits for a first answer from the other endpoints. One that has been silent for as long counts as down.
	othersWait = 5 * time.Second
	// fewWitnesses confirm a write for agreementLasts after one that was looked for at every endpoint.
	fewWitnesses   = 2
	agreementLasts = 5 * time.Second
	// As many more are asked each time that they have taken witnessLate, which is many times a HEAD's usual time.
	witnessLate = 100 * time.Millisecond
)

var errOtherBucket = errors.New("the endpoints don't all serve the same bucket; correct --s3-endpoints")

// checkOthersHave fails if another endpoint denies an object that an attempt has just stored. A write needs
// no other to be up, unless its host was in a dispute that no answer has settled since.
func (s *s3Store) checkOthersHave(a *attempt, name string) error {
	others := s.hosts.witnessesOf(a.host)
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
	asked, answered, confirmations := 0, 0, 0
	askUpTo := func(count int) {
		for ; asked < min(count, len(others)); asked++ {
			go func(other *host) {
				_, err := look.ask(ctx, other)
				answers <- answer{other, err}
			}(others[asked])
		}
	}
	began, needed := time.Now(), s.hosts.witnessesNeeded()
	askUpTo(needed)
	late := time.After(witnessLate)
	for answered < asked && confirmations < needed {
		select {
		case <-late:
			askUpTo(asked + fewWitnesses)
			late = time.After(witnessLate)
		case answer := <-answers:
			answered++
			switch {
			case errors.Is(answer.err, ErrNotFound):
				a.disputed.Store(true)
				answer.from.disputed.Store(true)
				return fmt.Errorf("%s lacks what %s has just stored: %w", answer.from.EndpointURL().Host, a.EndpointURL().Host, errOtherBucket)
			case answer.err != nil:
				askUpTo(asked + 1)
			default:
				confirmations++
				defer time.AfterFunc(usualHedgeDelay, cancel).Stop() // One paused host must not hold up the write for long.
			}
		}
	}
	if confirmations > 0 && answered == len(others) {
		s.hosts.agreed.Store(&began)
	}
	if confirmations > 0 {
		a.disputed.Store(false)
	}
	if a.disputed.Load() {
		return errors.New("no other endpoint answers, and the last that did served another bucket; correct --s3-endpoints")
	}
	return a.ctx.Err()
}

// witnessesNeeded returns how many endpoints a write asks, if there are so many.
func (h *hosts) witnessesNeeded() int {
	agreed := h.agreed.Load()
	inDispute := slices.ContainsFunc(h.list, func(other *host) bool { return other.disputed.Load() })
	if inDispute || agreed == nil || time.Since(*agreed) > agreementLasts {
		return len(h.list)
	}
	return fewWitnesses
}

// witnessesOf returns the other endpoints that are worth asking, in a random order.
func (h *hosts) witnessesOf(writer *host) []*host {
	others := slices.DeleteFunc(slices.Clone(h.list), func(other *host) bool { return *other.EndpointURL() == *writer.EndpointURL() })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	if writer.disputed.Load() {
		return others
	}
	answering := slices.DeleteFunc(slices.Clone(others), func(other *host) bool { return other.silentFor(0) && !other.disputed.Load() })
	if len(answering) > 0 {
		return answering
	}
	return slices.DeleteFunc(others, func(other *host) bool { return other.silentFor(othersWait) })
}
