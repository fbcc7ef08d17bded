package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/wire"
)

// impatient is a catalog for which every wait runs out at once.
type impatient struct{ Catalog }

func (impatient) AwaitPush(context.Context, *wire.AwaitPushRequest) (*wire.Empty, error) {
	return nil, context.DeadlineExceeded
}

func TestATeamsAnswerSaysThatANewMemberStillWaits(t *testing.T) {
	c := startWithoutShards(t, func(cfg *Config) { cfg.Catalog = impatient{cfg.Catalog} })
	c.makeRepo("o/r")
	pending := func(kind string) bool { return as[api.Change](c, c.send(kind, "o/r")).Pending }
	c.send("push", "o/r")
	require.True(t, pending("join"))
	require.False(t, pending("leave"))
}

func TestALargeRemovalFromATeamWaitsForNoPush(t *testing.T) {
	link := slowLink{holds: &sync.Map{}}
	c := startWithoutShards(t, func(cfg *Config) {
		link.Catalog = impatient{cfg.Catalog}
		cfg.Catalog = link
	})
	c.makeRepo("o/r")
	c.send("push", "o/r")
	many := `"u0"`
	for i := range identity.MembersAtOnce {
		many += fmt.Sprintf(`, "u%d"`, i+1)
	}
	pending := func(body string) bool { return as[api.Change](c, c.ok(root, "PATCH teams/o/r", body)).Pending }
	require.True(t, pending(`{"add": ["bob", `+many+`]}`))

	link.holds.Store("o/r", hold(func(submit func() (*wire.Result, error)) (*wire.Result, error) {
		c.send("leave", "o/r")
		return submit()
	}))
	require.False(t, pending(`{"remove": [`+many+`]}`), "the team was written meanwhile")
	require.False(t, pending(`{"remove": [`+many+`]}`), "a retry")
}

// countingMembers is a catalog that notes the most members that one command has named.
type countingMembers struct {
	Catalog
	most *atomic.Int64
}

func (c countingMembers) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	change, draft := cmd.GetChangeTeam(), cmd.GetDraftTeam()
	named := len(slices.Concat(cmd.GetSetTeam().GetMembers(), change.GetAdd(), change.GetRemove(), draft.GetMembers(), draft.GetRemove()))
	c.most.Store(max(c.most.Load(), int64(named)))
	return c.Catalog.Submit(ctx, cmd)
}

func TestALargeChangeOfATeamIsSentInShortCommandsAndUndoesNoOther(t *testing.T) {
	var most atomic.Int64
	link := slowLink{holds: &sync.Map{}}
	c := startWithoutShards(t, func(cfg *Config) {
		link.Catalog = countingMembers{cfg.Catalog, &most}
		cfg.Catalog = link
	})
	var users []string
	for i := range 5000 {
		users = append(users, fmt.Sprintf("u%04d", i))
	}
	text := func(v any) string {
		encoded, err := json.Marshal(v)
		require.NoError(t, err)
		return string(encoded)
	}
	members := func() []string { return as[api.TeamState](c, c.ok(root, "GET teams/t", "")).Members }

	version := c.ok(root, "PUT teams/t", text(api.Team{Members: users[:3000]})).Header.Get("ETag")
	require.Equal(t, users[:3000], members())

	patch := text(api.TeamPatch{Add: users[3000:], Remove: users[:2000]})
	c.refused(api.CodeChanged, root, "PATCH teams/t", patch, "If-Match", `"1"`)
	link.holds.Store("t", hold(func(submit func() (*wire.Result, error)) (*wire.Result, error) {
		c.ok(root, "PATCH teams/t", `{"add": ["visitor"], "remove": ["u2000"]}`, "If-Match", version)
		return submit()
	}))
	c.ok(root, "PATCH teams/t", patch)
	require.Equal(t, append(slices.Clone(users[2001:]), "visitor"), members())

	c.ok(root, "PATCH teams/t", text(api.TeamPatch{Remove: append(users, "visitor")}))
	require.Empty(t, members())
	require.LessOrEqual(t, most.Load(), int64(identity.MembersAtOnce))
}
