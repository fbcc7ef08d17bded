package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/wire"
)

var everyDetail = api.Origin{
	Place: "host/o/r", HostID: "7", Created: 8, Sync: "0123456789abcdef", Runner: "89abcdef", Former: true,
	Notes: api.Notes{Closed: 1, Private: 2, Epoch: 3, Held: "aa", Branch: "bb"},
}

const everyDetailAsText = "formerly host/o/r (id 7, created 8) (closed 1) (private 2) (held aa) (epoch 3) (branch bb) (sync 0123456789abcdef89abcdef)"

func setOrigin(name string, origin api.Origin) *wire.Command {
	set := &wire.SetRepo{Name: name, Create: true, Source: &origin.Place, Origin: origins.Encode(origin), UnlinkOldSource: true}
	return &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: set}}
}

func TestTheSourcesOfEarlierReleasesAreConverted(t *testing.T) {
	for text, want := range map[string]api.Origin{
		"":                                   {},
		"my importer (v2)":                   {Place: "my importer (v2)"},
		"file://m/site (without a .deps/x)":  {Place: "file://m/site"},
		"h/r (id 1) (sync 0123456789abcdef)": {Place: "h/r", HostID: "1", Sync: "0123456789abcdef"},
		everyDetailAsText:                    everyDetail,
	} {
		require.Equal(t, want, origins.Of(&wire.Repo{Source: text}), text)
	}
}

func TestAnOriginReplacesItsTextAndKeepsTheLinks(t *testing.T) {
	h := openAt(t, t.TempDir())
	setText := func(text string) *wire.Command {
		return &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: "o/r", Create: true, Source: &text, WebUrl: new("links")}}}
	}
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}}, setText(everyDetailAsText))
	push := &wire.Accept{Source: everyDetail.Place, Origin: origins.Encode(everyDetail)}
	require.Nil(t, origins.CheckSource(h.repo("o/r"), push))

	reopened := everyDetail
	reopened.Closed = 0
	h.write(&wire.Batch{}, setOrigin("o/r", reopened))
	require.Equal(t, "host/o/r", h.repo("o/r").Source)
	require.Equal(t, "links", h.repo("o/r").WebUrl)
	require.Equal(t, api.CodeOtherSource, origins.CheckSource(h.repo("o/r"), push).Code, "it would undo that note")

	h.write(&wire.Batch{}, setText("host/o/r"))
	require.Equal(t, reopened, origins.Of(h.repo("o/r")), "the place alone leaves the details")
	require.Nil(t, origins.CheckSource(h.repo("o/r"), &wire.Accept{Source: "host/o/r"}))

	h.write(&wire.Batch{}, setOrigin("o/r", api.Origin{Place: "elsewhere (id 1)"}))
	require.Equal(t, api.Origin{Place: "elsewhere (id 1)"}, origins.Of(h.repo("o/r")))
	require.Empty(t, h.repo("o/r").WebUrl)
}

func TestAGrantThatLandsFirstStopsAGuess(t *testing.T) {
	for _, grant := range []*wire.Command{setPublic("o/r"), setReaders("o/r", "team:empty")} {
		h := openAt(t, t.TempDir())
		guess := func(id string) *wire.Command {
			before := h.repo("o/r")
			return &wire.Command{Id: []byte(id), Kind: &wire.Command_Accept{Accept: &wire.Accept{
				Name: "o/r", Repo: before.GetId(), PushNumber: before.GetAcknowledged().GetNumber(), Commit: &wire.Commit{Id: id}, Guess: true,
			}}}
		}
		h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 1, Replicas: 1}})
		h.write(&wire.Batch{}, guess("first"))

		grant.Id = []byte("grant")
		batch := &wire.Batch{Format: Format, TimeMs: dawn.UnixMilli(), Commands: []*wire.Command{grant, guess("second")}}
		results, err := h.Apply(h.Position().Next(encoded(batch)), func(stamp time.Time) time.Time { return stamp })
		require.NoError(t, err)
		require.Equal(t, api.CodeHasReaders, results["second"].Refusal.GetCode())
		require.Equal(t, "first", h.repo("o/r").Acknowledged.Id)
	}
}
