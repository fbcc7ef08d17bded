package identity

import (
	"cmp"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/wire"
)

// Rights that are copied from a code host are true only as of the moment at which the host was read. The lease bounds their age.
//
// A sync begins a pass, reads the host, writes what differs, and finishes. All that it read is newer than its beginning, so
// finishing lets the host's users read until that beginning plus the pass's TTL, however long the sync took or was paused.
// Only the newest pass may write or finish, so no older reading can undo a removal that a newer one has made.
//
// The lease is part of Meta, so every catalog has it, and checking it reads no row. Nothing is written when it ends:
// each read works that out. A recovery may have lost removals, so it ends the lease, and the pass that was under way.

// BeginPass starts a pass over the host's permissions, which ends any earlier pass. The result's version is its number.
func (t *Txn) BeginPass(c *wire.BeginPass, result *wire.Result) *api.Error {
	pass := &wire.Pass{Number: t.entry.Version(), BeganMs: t.entry.Batch.TimeMs, BeganAgeUs: t.meta.AgeUs, TtlMs: c.TtlMs}
	known := cmp.Or(t.meta.Permissions, &wire.Permissions{})
	if namesDiffer(known.Host, c.Host) || namesDiffer(known.Issuer, c.Issuer) {
		return api.Errorf(api.CodeInvalidRequest, "Another host or provider may give the same ids to other people. To change to it, run 'spur access reset' first.",
			"this cluster has the permissions of %s, for the users of %s", known.Host, known.Issuer)
	}
	switch {
	case c.Share != "" && t.meta.HasFormat(sharesFormat):
		if err := t.beginShare(known, c.Share, pass); err != nil {
			return err
		}
	case len(known.Shares) > 0:
		return errMixedShares()
	default:
		// The first pass's grants must end too, even if it never finishes.
		known.Newest, known.Lease = pass, cmp.Or(known.Lease, pass)
	}
	known.Host, known.Issuer = cmp.Or(known.Host, c.Host), cmp.Or(known.Issuer, c.Issuer)
	t.meta.Permissions, result.Version = known, pass.Number
	return nil
}

func namesDiffer(a, b string) bool { return a != "" && b != "" && a != b }

// CheckPass refuses a command of any pass but the newest.
func (t *Txn) CheckPass(cmd *wire.Command) *api.Error {
	if cmd.Pass == 0 && cmd.GetFinishPass() == nil {
		return nil
	}
	newest := cmp.Or(t.meta.Permissions.GetNewest(), t.shareInPass(cmd.Pass).GetNewest())
	if newest == nil || cmd.Pass != newest.Number || t.precedesRecovery(newest) {
		return api.Errorf(api.CodeChanged, "Begin another pass, and read the host again.", "pass %d has been ended by a later one, a reset or a recovery", cmd.Pass)
	}
	return nil
}

// FinishPass renews a lease, from the moment at which its newest pass began. CheckPass has found the number to be that one's.
func (t *Txn) FinishPass(number uint64) {
	if share := t.shareInPass(number); share != nil {
		share.Lease = share.Newest
		return
	}
	t.meta.Permissions.Lease = t.meta.Permissions.Newest
}

// ResetPermissions empties the roster, and ends the lease and the tokens of the host's users. It leaves the readers and
// teams that were copied, which may be too many for one entry. The gateway removes them afterwards.
func (t *Txn) ResetPermissions(c *wire.ResetPermissions, result *wire.Result) *api.Error {
	if c.GetShare() != "" && t.meta.HasFormat(sharesFormat) {
		return t.endShare(c.Share)
	}
	if err := t.SetTeam(&wire.SetTeam{Name: api.RosterTeam}, nil, result); err != nil {
		return err
	}
	t.meta.Permissions, t.meta.HostTokensFrom = nil, t.meta.Epoch+1
	return nil
}

func (v *View) precedesRecovery(pass *wire.Pass) bool {
	return fold.EpochOf(pass.Number) < v.meta.GenerationStart
}

// leaseLeft returns how long the host's users may go on reading. It is zero or negative once they may not.
//
// Two clocks measure the lease's age, and the greater age counts. The log's age can't be set back, but it misses the
// time in which no catalog ran. The wall clock includes that time, but may be wrong. A wall clock by which the lease
// begins far in the future is surely wrong, so that difference counts as age too.
func (v *View) leaseLeft(lease *wire.Pass, at time.Time) time.Duration {
	byWall := at.Sub(time.UnixMilli(lease.BeganMs)).Abs()
	byLog := time.Duration(v.meta.AgeUs-lease.BeganAgeUs)*time.Microsecond + time.Since(v.issued)
	left := time.Duration(lease.TtlMs)*time.Millisecond - max(byWall, byLog)
	if v.precedesRecovery(lease) {
		return min(left, 0)
	}
	return left
}

// Lease describes the lease for the status. It is nil if no permissions are copied.
func (v *View) Lease(at time.Time) *wire.LeaseStatus {
	switch known := v.meta.Permissions; {
	case known == nil:
		return nil
	case len(known.Shares) > 0:
		return v.leaseOfShares(at)
	}
	return v.describeLease(v.meta.Permissions, at)
}

func (v *View) describeLease(p *wire.Permissions, at time.Time) *wire.LeaseStatus {
	return &wire.LeaseStatus{Permissions: p, LeftMs: max(v.leaseLeft(p.Lease, at), 0).Milliseconds()}
}

// hasLease reports whether a user's copied rights still count. Some must have been copied.
func (v *View) hasLease(user string, at time.Time) bool {
	if len(v.meta.Permissions.Shares) > 0 {
		return v.hasLeasesOfShares(user, at)
	}
	return v.leaseLeft(v.meta.Permissions.Lease, at) > 0
}
