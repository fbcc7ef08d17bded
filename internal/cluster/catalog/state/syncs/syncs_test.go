package syncs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold/foldtest"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/syncs"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

func TestARepositoryBecomesStaleWithNoFurtherReportAndARestartAgrees(t *testing.T) {
	l, table := foldtest.New(t), access.NewTable()
	table.Load(&wire.AccessPage{First: 1, Words: []uint32{uint32(access.Public(1, 0))}})
	index := syncs.Load(l.Rows(), &wire.Meta{}, table)
	var repo *wire.Repo
	var txn *syncs.Txn
	l.Apply(func(e *fold.Entry) {
		names := repos.NewTxn(e, repos.ChangeLog{})
		repo, txn = names.Create("o/r"), syncs.NewTxn(e, &names.View)
		// The sync's clock is a day ahead, which must not vouch for that day.
		report := &wire.Sync{Name: "s", CheckedMs: foldtest.Now.Add(24 * time.Hour).UnixMilli(), StaleAfterMs: time.Minute.Milliseconds()}
		require.Nil(t, txn.Report(&wire.ReportSync{Sync: report, Add: []string{repo.Name}}))
	})
	txn.Publish(index)
	for _, index := range []*syncs.Index{index, syncs.Load(l.Rows(), &wire.Meta{}, table)} {
		for silence, isStale := range map[time.Duration]bool{time.Minute: false, time.Minute + time.Second: true} {
			mirrored := index.Describe([]*wire.Repo{repo}, foldtest.Now.Add(silence))[repo.Id]
			require.Equal(t, "s", mirrored.GetSync())
			require.Equal(t, isStale, mirrored.GetStale(), silence)
		}
	}
}
