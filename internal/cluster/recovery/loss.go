package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
)

const whatLossMeans = "Any kind of write may be among them: pushes, and revocations too. A reader who was removed, or a\n" +
	"repository that was deleted or made private, then comes back as it was before. All tokens but the admin's end."

const ifLeftBehind = "If the cluster ran later than that, this store is an old copy, and every write since is lost: use the newer one."

// describeLoss says which answered writes a history may lack. Some always may: only etcd could show
// that the cluster never went on with another copy of this store.
func (s *source) describeLoss(h *history, disks []disk) (string, error) {
	var lost archive.Listing
	var ahead []disk
	err := h.Read(func(v *state.View) error {
		lost = s.listing.Where(v.Lineage.Contradicts)
		ahead = slices.DeleteFunc(slices.Clone(disks), func(d disk) bool { return d.isAccountedFor(v) })
		return nil
	})
	if err != nil {
		return "", err
	}
	end := s.listing.Newest()
	var loss string
	switch {
	case len(lost) > 0:
		loss = fmt.Sprintf("The store's copy of the log has later entries that can't be used: objects are damaged, or two copies of\n"+
			"the cluster have used this store. Writes that were answered after %s may be lost.", h.when())
	case end.Kind == archive.Backup:
		loss = fmt.Sprintf("This is a backup. Every write that was answered after %s is lost.", h.when())
	case h.Meta().LostEntry != 0:
		loss = "etcd and the store were put back to old copies. Every write that was answered after those were made is lost."
	case len(ahead) > 0:
		loss = fmt.Sprintf("%s has entries that this recovery can't use: the store is an old copy, or that disk is damaged or another\n"+
			"copy's. If you have a newer store, use that. Otherwise writes that were answered after %s may be lost.", ahead[0].name, h.when())
	case len(s.listing) == 0:
		loss = fmt.Sprintf("The store has no copy of the log, so all comes from %s.\n"+
			"Writes that were answered just before that catalog stopped, or afterwards, may be lost.", h.disk)
	case h.disk != "":
		loss = fmt.Sprintf("Every write in the store or on %s is kept. The store has the log up to %s.\n"+
			"If that disk is an old copy, or another catalog led last, writes may be lost that were answered\n"+
			"in the cluster's last 5 seconds, or while the store was down.\n%s", h.disk, h.when(), ifLeftBehind)
	default:
		loss = fmt.Sprintf("The store has the log up to %s. After a crash, writes may be lost that were\n"+
			"answered in the cluster's last 5 seconds, or while the store was down. A catalog's disk may have them:\n"+
			"if one has survived, gather it first, or run this on its machine.\n%s", h.when(), ifLeftBehind)
	}
	return loss + "\n" + whatLossMeans, nil
}

func (h *history) when() string {
	if h.asOf.IsZero() {
		return fmt.Sprint("epoch ", h.epoch())
	}
	return Moment(h.asOf)
}

// Moment writes a time as the messages of backups and recoveries give it.
func Moment(t time.Time) string { return t.UTC().Format(time.DateTime + " MST") }
