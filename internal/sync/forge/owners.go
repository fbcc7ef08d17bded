package forge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"

	"golang.org/x/sync/errgroup"
)

const (
	// installationsAtOnce are read side by side, since each has rate limits of its own. With them, 1,000 organisations of
	// 1,000 repositories take under ten minutes at 200 ms a request.
	installationsAtOnce = 32
	// ownersPerFailure is how many organisations a host needs for each that may fail beyond maxFailedParts.
	ownersPerFailure = 50
)

// forEachOwner calls read with the index of each of some organisations at GitHub, until one call fails. GitHub wants one token's requests in turn.
func (o *Org) forEachOwner(ctx context.Context, owners []string, read func(ctx context.Context, i int) error) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(1)
	if o.account.app != nil {
		readers.SetLimit(installationsAtOnce)
	}
	for i := range owners {
		readers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return read(ctx, i)
		})
	}
	return readers.Wait()
}

// UnlistedError comes with a listing that lacks some of a host's organisations, which have used up rate limits of their own.
type UnlistedError struct {
	owners []string
	first  error
}

// unlistedAmong takes each organisation's failure, or nil. If all have failed, there is no listing, and the error is a plain one.
func unlistedAmong(owners []string, failures []error) error {
	unlisted := &UnlistedError{first: cmp.Or(failures...)}
	for i, err := range failures {
		if err != nil {
			unlisted.owners = append(unlisted.owners, owners[i])
		}
	}
	if len(unlisted.owners) == 0 || len(unlisted.owners) == len(owners) {
		return unlisted.first
	}
	return unlisted
}

func (e *UnlistedError) Error() string {
	return fmt.Sprintf("%d of the host's organisations can't be listed, such as %s: %v", len(e.owners), e.owners[0], e.first)
}

// Owners returns the names of those organisations. The error may be nil.
func (e *UnlistedError) Owners() []string {
	if e == nil {
		return nil
	}
	return e.owners
}

// ownerReading is the survey of one organisation at GitHub. It counts only as a whole.
type ownerReading struct {
	found    *findings
	subjects map[int64]string
	err      error
}

func (g gitHubSurveyor) readOwner(ctx context.Context, owner string) ownerReading {
	r := ownerReading{found: newFindings(), subjects: map[int64]string{}}
	r.err = g.readOrg(ctx, owner, r.subjects, r.found)
	if ctx.Err() != nil {
		r.err = context.Cause(ctx) // The parts that it has cut short are not at fault.
	}
	if r.err != nil {
		r.err = fmt.Errorf("%s: %w", owner, r.err)
	}
	return r
}

// readOwners reads each organisation apart, so that one which fails, or has used up its own rate limit, costs only its own readers.
// It returns the accounts' subjects.
func (g gitHubSurveyor) readOwners(ctx context.Context, rank Rank, into *findings) (map[int64]string, error) {
	readings, tolerated := make([]ownerReading, len(rank.owners)), max(maxFailedParts, len(rank.owners)/ownersPerFailure)
	haveOwnLimits := len(rank.owners) > 1 && g.orgs[0].account.app != nil
	err := g.orgs[0].forEachOwner(ctx, rank.owners, func(ctx context.Context, i int) error {
		owner := rank.owners[i]
		if err := rank.unreadable[owner]; err != nil {
			readings[i].err = err
			return nil
		}
		if haveOwnLimits && g.OwnerTimeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeoutCause(ctx, g.OwnerTimeout, fmt.Errorf("it takes over %s, which is too long for --permissions-ttl", g.OwnerTimeout))
			defer cancel()
		}
		readings[i] = g.readOwner(ctx, owner)
		if len(rank.owners) == 1 || !haveOwnLimits && concernsTheToken(readings[i].err) {
			return readings[i].err
		}
		return nil
	})
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	subjects, failures := map[int64]string{}, 0
	for i, r := range readings {
		into.HasSilentOwner = into.HasSilentOwner || r.err != nil && !errors.Is(r.err, errNotInstalled)
		if r.err == nil {
			r.err = r.found.Failed[OwnerPart(rank.owners[i])]
		}
		if r.err == nil {
			into.merge(r.found)
			maps.Copy(subjects, r.subjects)
			continue
		}
		into.Failed[OwnerPart(rank.owners[i])] = r.err
		failures++
		if failures > tolerated {
			return nil, fmt.Errorf("over %d organisations fail, such as %w", tolerated, r.err)
		}
	}
	return subjects, into.checkFailures(failures)
}

// concernsTheToken reports an error that any other request with the same token would get too.
func concernsTheToken(err error) bool {
	return errors.Is(err, ErrLimited) || errors.Is(err, errKeepsLimiting) || hasStatus(err, http.StatusUnauthorized)
}

// concernsOnePart reports a refusal that a request about another organisation might not get.
func concernsOnePart(err error) bool {
	_, isRefusal := errors.AsType[*Refusal](err)
	return isRefusal && !concernsTheToken(err)
}

// SharesLimitWith reports whether all of two sources' requests count against one rate limit. Each installation of an App has its own.
func (o *Org) SharesLimitWith(other *Org) bool {
	return o.Site() == other.Site() && (o.account.app == nil || o == other && !o.isWholeHost())
}
