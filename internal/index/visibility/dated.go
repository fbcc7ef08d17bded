package visibility

import (
	"maps"
	"slices"
)

// Dated takes Masks of a stack whose last runs were segment.Undated, and now have an epoch.
// It returns some that NewMasks can go on from. Its work doesn't follow the size of those runs.
//
// Other runs may have come to lie under them meanwhile. A location that both end then stays visible until the later epoch.
func (all *Masks) Dated(epoch uint64) *Masks {
	dated := *all
	dated.lives, dated.contents = slices.Clone(all.lives), slices.Clone(all.contents)
	for i, lives := range all.lives {
		dated.lives[i] = lives.Dated(epoch)
	}
	for i := range dated.contents {
		in := &dated.contents[i]
		in.endings, in.labelled = in.endings.Dated(epoch), in.labelled.dated(epoch)
	}
	if all.refs != nil {
		dated.refs = all.refs.Dated(epoch)
	}
	if all.histories != nil {
		dated.histories = all.histories.Dated(epoch)
	}
	return &dated
}

func (all publicLabels) dated(epoch uint64) publicLabels {
	dated := maps.Clone(all)
	for label, labelled := range all {
		dated[label] = &labelledDocs{labelled.docs, labelled.endings.Dated(epoch)}
	}
	return dated
}
