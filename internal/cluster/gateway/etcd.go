package gateway

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// moveEtcd answers once the log is in the next etcd. A catalog that starts meanwhile without that one ends when it meets the seal.
func (s *Server) moveEtcd(c *call) error {
	found := healthOf(s.cfg.Catalog.Health(c.r.Context()))
	if len(found.answers) == 0 {
		return found.outage()
	}
	if err := checkReadyToMove(found.answers); err != nil {
		return err
	}
	moved, err := s.cfg.Catalog.MoveLog(c.r.Context())
	if err != nil {
		return err
	}
	if moved.Failure != "" {
		return api.Errorf(api.CodeUnavailable, "Check both etcds, and run it again. It goes on from what was copied.", "the move didn't finish: %s", moved.Failure)
	}
	return c.answer(api.MovedEtcd{Etcd: addressesOf(found.answers[0].NextEtcd)})
}

// checkReadyToMove requires that every running catalog could follow the log.
func checkReadyToMove(catalogs []*wire.CatalogHealth) error {
	for _, catalog := range catalogs {
		const restart = "Restart the catalogs one at a time, all with the same --next-etcd-hosts or --next-etcd."
		if len(catalog.NextEtcd) == 0 {
			return api.Errorf(api.CodeInvalidRequest, restart, "the catalog %s has no next etcd", catalog.Address)
		}
		if !slices.Equal(addressesOf(catalog.NextEtcd), addressesOf(catalogs[0].NextEtcd)) {
			return api.Errorf(api.CodeInvalidRequest, restart, "the catalogs %s and %s have different next etcds", catalogs[0].Address, catalog.Address)
		}
		for _, member := range catalog.NextEtcd {
			if !member.HasLeader {
				return api.Errorf(api.CodeInvalidRequest, "Start every member of the next etcd, all as one cluster, and wait until the status shows them.",
					"%s of the next etcd doesn't serve the catalog %s", member.Address, catalog.Address)
			}
		}
	}
	return nil
}

func addressesOf(members []*wire.EtcdMember) (addresses []string) {
	for _, member := range members {
		addresses = append(addresses, member.Address)
	}
	slices.Sort(addresses)
	return addresses
}
