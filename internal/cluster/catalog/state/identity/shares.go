package identity

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/copied"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Several syncs may divide a host among them. Each is then a copied.Share, with passes and a lease of its own. A user may read
// while every share that gives them a right has a lease, and one of those that have a lease has found their account.
// So a sync that stops locks out only the people whose rights it has copied.

// sharesFormat is the first format with shares, and leftoversFormat the first in which a new one gives no lease to old rights.
const sharesFormat, leftoversFormat = 7, 8

func findShare(shares []*wire.Share, name string) int {
	return slices.IndexFunc(shares, func(s *wire.Share) bool { return s.Name == name })
}

func errMixedShares() *api.Error {
	return api.Errorf(api.CodeInvalidRequest, "Give every sync of permissions --share, or none. To change from one way to the other, run 'spur access reset' first.",
		"a cluster's permissions are copied either by one sync, or in shares")
}

// beginShare makes a pass the newest of a share.
func (t *Txn) beginShare(known *wire.Permissions, name string, pass *wire.Pass) *api.Error {
	i := findShare(known.Shares, name)
	switch {
	case known.Lease != nil:
		return errMixedShares()
	case i >= 0:
		known.Shares[i].Newest = pass
	case len(known.Shares) == copied.MaxShares:
		return api.Errorf(api.CodeTooLarge, "End those that have stopped with 'spur access reset --share NAME'.", "there may be at most %d shares", copied.MaxShares)
	default:
		lease := pass
		if t.meta.HasFormat(leftoversFormat) && t.hasMembersIn(copied.Share(name)) {
			// A reset was cut short, and has left rights of any age. So the lease has ended until a pass has finished.
			lease = proto.CloneOf(pass)
			lease.BeganMs -= pass.TtlMs
		}
		known.Shares = append(known.Shares, &wire.Share{Name: name, Newest: pass, Lease: lease})
	}
	return nil
}

// hasMembersIn reports whether any of a share's teams has a member.
func (v *View) hasMembersIn(share copied.Share) bool {
	table := rows.In(rows.TableTeam)
	for k := range v.rows.Between(table.Text(share.Team("")), table.End()) {
		name := rows.TrimText(k[len(table):])
		if copied.ShareOf(name) != share {
			break
		}
		if v.TeamRow(name).GetSize() > 0 {
			return true
		}
	}
	return false
}

// shareInPass returns the share whose newest pass has a number, or nil.
func (t *Txn) shareInPass(number uint64) *wire.Share {
	for _, share := range t.meta.Permissions.GetShares() {
		if share.Newest.Number == number {
			return share
		}
	}
	return nil
}

// endShare ends a share's lease and its pass. Its teams lock their members out until the gateway has emptied them.
func (t *Txn) endShare(name string) *api.Error {
	known := t.meta.Permissions
	i := findShare(known.GetShares(), name)
	switch {
	case i < 0:
		return api.Errorf(api.CodeNotFound, "GET /api/v1/permissions lists them.", "there is no share %s", name)
	case len(known.Shares) == 1:
		return api.Errorf(api.CodeInvalidRequest, "Leave out --share to end all access.", "%s is the last share", name)
	}
	known.Shares = slices.Delete(known.Shares, i, i+1)
	return nil
}

// hasLeasesOfShares reports whether all of a user's rights are under a lease.
func (v *View) hasLeasesOfShares(user string, at time.Time) bool {
	isLeased := map[copied.Share]bool{}
	for _, share := range v.meta.Permissions.Shares {
		isLeased[copied.Share(share.Name)] = v.leaseLeft(share.Lease, at) > 0
	}
	isFound := false
	teams, _ := v.TeamsOf(user, v.meta.Epoch)
	for _, team := range teams {
		switch share := copied.ShareOf(team); {
		case share == "":
		case isLeased[share]:
			isFound = isFound || team == "team:"+share.Accounts()
		case copied.GivesRights(team):
			return false
		}
	}
	return isFound
}

// leaseOfShares describes the lease of which the most has passed, and lists all.
func (v *View) leaseOfShares(at time.Time) *wire.LeaseStatus {
	known := v.meta.Permissions
	var all []*wire.LeaseStatus
	for _, share := range known.Shares {
		status := v.describeLease(&wire.Permissions{Host: known.Host, Issuer: known.Issuer, Newest: share.Newest, Lease: share.Lease}, at)
		status.Share = share.Name
		all = append(all, status)
	}
	partLeft := func(s *wire.LeaseStatus) float64 { return float64(s.LeftMs) / float64(s.Permissions.Lease.TtlMs) }
	worst := slices.MinFunc(all, func(a, b *wire.LeaseStatus) int { return cmp.Compare(partLeft(a), partLeft(b)) })
	return &wire.LeaseStatus{Permissions: worst.Permissions, LeftMs: worst.LeftMs, Share: worst.Share, Shares: all}
}
