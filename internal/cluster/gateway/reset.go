package gateway

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/copied"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/caller"
	"github.com/spur-search/spur/internal/wire"
)

// resetWritesAtOnce share the log's entries, and leave most of each to others.
const resetWritesAtOnce = 64

// resetPermissions leaves no copied right behind, since the host's ids may pass to other people.
//
// Its first command locks the host's users out. The rights may be too many for one entry, so they go by ordinary writes.
// A running sync may meanwhile admit users whose rights are then taken, so the last command locks them out again.
func (s *Server) resetPermissions(c *call) error {
	reset := &wire.Command{Kind: &wire.Command_ResetPermissions{ResetPermissions: &wire.ResetPermissions{}}}
	if _, err := s.writer.write(c, reset); err != nil {
		return err
	}
	c.endTurn()
	if err := s.emptyTeams(c, copied.IsTeam); err != nil {
		return err
	}
	if err := s.dropCopiedReaders(c); err != nil {
		return err
	}
	if err := s.writer.writeAll(c, []*wire.Command{{Kind: reset.Kind}}); err != nil {
		return err
	}
	return c.answer(api.Permissions{})
}

// endShare takes away all that one of several syncs has given. Its empty teams stay among readers, until a pass that lists those repositories.
func (s *Server) endShare(c *call) error {
	name := c.r.PathValue("name")
	if err := copied.CheckShare(name); err != nil {
		return err
	}
	_, unknown := s.writer.write(c, &wire.Command{Kind: &wire.Command_ResetPermissions{ResetPermissions: &wire.ResetPermissions{Share: name}}})
	if unknown != nil && !api.HasCode(unknown, api.CodeNotFound) {
		return unknown
	}
	c.endTurn()
	err := s.emptyTeams(c, func(team string) bool {
		isOwn := copied.IsTeam(team) && copied.ShareOf(team) == copied.Share(name)
		if isOwn {
			unknown = nil // An earlier call has ended its lease, and may have failed afterwards.
		}
		return isOwn
	})
	if err := cmp.Or(err, unknown); err != nil {
		return err
	}
	return s.getPermissions(c)
}

func (s *Server) emptyTeams(c *call, isMeant func(team string) bool) error {
	req := &wire.ListTeamsRequest{After: copied.TeamPrefix}
	for {
		ctx, cancel := c.briefly()
		page, err := s.cfg.Catalog.ListTeams(ctx, req)
		cancel()
		if err != nil {
			return err
		}
		var commands []*wire.Command
		for _, name := range page.Names {
			if isMeant(name) {
				commands = append(commands, &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: name}}})
			}
		}
		if err := s.writer.writeAll(c, commands); err != nil || !page.More {
			return err
		}
		req = &wire.ListTeamsRequest{After: page.Names[len(page.Names)-1]}
	}
}

func (s *Server) dropCopiedReaders(c *call) error {
	var after uint32
	for {
		ctx, cancel := c.briefly()
		page, err := s.cfg.Catalog.ListRepos(ctx, &wire.ListReposRequest{After: after, Limit: limits.RepoPage, WithoutRefs: true})
		cancel()
		if err != nil {
			return err
		}
		err = s.writer.writeAll(c, withoutCopiedReaders(page.Repos))
		switch {
		case api.HasCode(err, api.CodeChanged), api.HasCode(err, api.CodeNotFound):
			continue // One has been changed or renamed, so the page is read again.
		case err != nil, !page.More:
			return err
		}
		after = page.Repos[len(page.Repos)-1].Id
	}
}

// withoutCopiedReaders returns a command for each repository that has any.
func withoutCopiedReaders(repos []*wire.Repo) (commands []*wire.Command) {
	for _, repo := range repos {
		kept := slices.DeleteFunc(slices.Clone(repo.Readers), func(reader string) bool {
			// The roster names no id, and a sync gives it only to the host's repositories.
			isAdmins := reader == "team:"+api.RosterTeam && repo.Origin.GetHostId() == ""
			return copied.IsReader(reader) && !isAdmins
		})
		if len(kept) < len(repo.Readers) {
			commands = append(commands, &wire.Command{
				Kind:         &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: repo.Name, Readers: &wire.Readers{Principals: kept}}},
				Precondition: &wire.Precondition{Exists: true, Versions: []uint64{repo.Version}},
			})
		}
	}
	return commands
}

// writeAll lands several commands at a time, and returns the first error.
func (w *writer) writeAll(c *call, commands []*wire.Command) error {
	var writes errgroup.Group
	writes.SetLimit(resetWritesAtOnce)
	for _, command := range commands {
		writes.Go(func() error {
			ctx, cancel := c.briefly()
			defer cancel()
			_, err := caller.Write(ctx, w.cfg.Catalog, command, func(context.Context) error { return w.auth.ConfirmAdmin(c.who) })
			return err
		})
	}
	return writes.Wait()
}
