//go:build linux && stress

package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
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
