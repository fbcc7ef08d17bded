package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/search/query"
)

// A term gives no lines if it is in a side of an OR that fails at the location. Only a side that is an AND needs
// a test: a lone term that fails has no lines anyway, and neither has a term under NOT.

// alternative is such a side, with the terms in it that give lines.
type alternative struct {
	*query.Expr
	lineTerms []int
}

// addAlternatives finds those within e, and returns all of its terms that give lines.
func (c *compiled) addAlternatives(e *query.Expr) (lineTerms []int) {
	if e.Op == query.Leaf && slices.Contains(c.lineTerms, e.Term) {
		return []int{e.Term}
	}
	for _, kid := range e.Kids {
		own := c.addAlternatives(kid)
		if e.Op == query.Or && kid.Op == query.And && len(own) > 0 {
			c.alternatives = append(c.alternatives, alternative{kid, own})
		}
		lineTerms = append(lineTerms, own...)
	}
	return lineTerms
}

func (d *describer) hasAlternatives() bool {
	return len(d.query.alternatives) > 0
}

// termsShownAt returns the terms that give lines at a matching location.
func (d *describer) termsShownAt(at locations.Ref) []int {
	if !d.hasAlternatives() {
		return d.query.lineTerms
	}
	d.file.probe()
	shown := slices.Clone(d.query.lineTerms)
	for _, side := range d.query.alternatives {
		if d.meter.Spend(meter.CostOfTest) && d.file.verifyAt(side.Expr, at) == query.No {
			shown = slices.DeleteFunc(shown, func(term int) bool { return slices.Contains(side.lineTerms, term) })
		}
	}
	return shown
}
