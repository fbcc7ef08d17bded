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

// describeLoss says which answered writes a history may lack, or "" if the archive proves that it lacks none.
// That proof is only as new as the store, so a disk that has gone further overrules it.
func (s *source) describeLoss(h *history, disks []disk) (string, error) {
	var lost archive.Listing
	var ahead []disk
	err := h.Read(func(v *state.View) error {
		lost = s.listing.Where(v.Contradicts)
		ahead = slices.DeleteFunc(slices.Clone(disks), func(d disk) bool { return d.isAccountedFor(v) })
		return nil
	})
	if err != nil {
		return "", err
	}
	end := s.listing.Newest()
	stoppedCleanly := end.Kind == archive.Closed && end.Last == h.epoch()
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
			"copy's. If you have a newer store, use that. Otherwise writes that were answered after %s may be lost.", ahead[0].path, h.when())
	case stoppedCleanly && s.unusedSeed.GetAcceptedLoss():
		loss = fmt.Sprintf("An earlier run of this command found that writes may be lost that were answered after %s.", h.when())
	case stoppedCleanly:
		return "", nil
	case len(s.listing) == 0:
		loss = fmt.Sprintf("The store has no copy of the log, so all comes from %s.\n"+
			"Writes that were answered just before that catalog stopped, or afterwards, may be lost.", h.disk)
	case h.disk != "":
		loss = fmt.Sprintf("The cluster didn't stop cleanly. Every write in the store or on %s is kept.\n"+
			"If that disk is an old copy, or another catalog led last, writes may be lost that were answered\n"+
			"in the cluster's last 5 seconds, or while the store was down.", h.disk)
	default:
		loss = fmt.Sprintf("The cluster didn't stop cleanly, and the store has its log up to %s. Writes may be\n"+
			"lost that were answered in the cluster's last 5 seconds, or while the store was down. A catalog's disk\n"+
			"may have them: if one has survived, run this on its machine.", h.when())
	}
	return loss + "\n" + whatLossMeans, nil
}

func (h *history) when() string {
	if h.asOf.IsZero() {
		return fmt.Sprint("epoch ", h.epoch())
	}
	return h.asOf.UTC().Format(time.DateTime + " MST")
}
