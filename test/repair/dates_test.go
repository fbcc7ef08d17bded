//go:build linux && stress

package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/knownbug"
)

func TestARepairWithoutDatesKeepsThoseOfTheTree(t *testing.T) {
	c := start(t, 1, 1)
	w := c.fill()
	w["o/lost"] = files("lost", 2)
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/lost", "1", w["o/lost"]) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/lost")

	w["o/lost"][0] = contract.File{Path: w["o/lost"][0].Path, Content: "needle of another content\n"}
	undated := slices.Clone(w["o/lost"])
	for i := range undated {
		undated[i].Date = time.Time{}
	}
	c.pushFull("o/lost", "2", undated)
	c.requireAll(w)
}

func TestARepairWithoutDatesKeepsThemThoughTheTreeIsLostToo(t *testing.T) {
	knownbug.Expect(t, "a repair that gives no dates loses those of a repository whose tree is lost too", "is dated")
	c := start(t, 1, 1)
	w := c.fill()
	w["o/lost"] = files("lost", 2)
	trees := c.made("tree", func() { c.pushFull("o/lost", "1", w["o/lost"]) })
	c.requireAll(w)
	c.kill(harness.Shard)
	w["o/lost"] = append(w["o/lost"], files("later", 1)...)
	trees = append(trees, c.made("tree", func() {
		c.remove(c.made("bundle", func() { c.pushFull("o/lost", "2", w["o/lost"]) })...)
	})...)
	c.remove(trees...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/lost")

	// The shards still have the first push's files, with their dates.
	w["o/lost"] = files("lost", 2)
	undated := slices.Clone(w["o/lost"])
	for i := range undated {
		undated[i].Date = time.Time{}
	}
	c.pushFull("o/lost", "3", undated)
	c.requireAll(w)
}
