package gitpush

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"

	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/terminal"
)

const (
	// barSteps is a source's length on the progress bar. The last tenth is the wait for the server.
	barSteps = 1000
)

// PushAll pushes the sources side by side, and tells done of each, one at a
// time. One that fails doesn't stop the others. It draws a progress bar on
// screen, if that is a terminal.
// options.Progress is told the share of the whole, one call at a time.
func (f *Found) PushAll(ctx context.Context, c *client.Client, options Options, screen io.Writer, done func(*Source, Result, error)) {
	sources := f.Sources
	if len(sources) == 0 {
		return
	}
	if !terminal.Is(screen) {
		screen = io.Discard
	}
	bar := progressbar.NewOptions(barSteps*len(sources),
		progressbar.OptionSetWriter(screen),
		progressbar.OptionSetDescription("Indexing "+english.Plural(len(sources), "repository", "repositories")),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetPredictTime(false), progressbar.OptionClearOnFinish())
	options.places = f.onServer
	if options.places == nil {
		options.places = newPlaces(ctx, c)
	}
	var reporting sync.Mutex
	overall, allSteps := options.Progress, 0
	var group sync.WaitGroup
	turns := cmp.Or(options.turns, newTurns())
	pushOne := func(source *Source) {
		steps, options := 0, options
		advance := func(to int) {
			if to > steps {
				reporting.Lock()
				defer reporting.Unlock()
				_ = bar.Add(to - steps) // A terminal that has gone is no reason to stop.
				allSteps += to - steps
				steps = to
				if overall != nil {
					overall(float64(allSteps) / float64(barSteps*len(sources)))
				}
			}
		}
		options.Progress = func(share float64) { advance(int(share * 0.9 * barSteps)) }
		source.turns = turns
		result, err := Push(ctx, c, source, options)
		source.turns = nil
		advance(barSteps)
		reporting.Lock()
		defer reporting.Unlock()
		_ = bar.Clear()
		done(source, result, err)
	}
	for _, ways := range ByPlace(sources) {
		turns.beginPush()
		group.Go(func() {
			defer turns.endPush()
			// They take turns, and know each other's names, so that they make one repository between them.
			for _, source := range ways {
				for _, other := range ways {
					if other != source {
						source.Aliases = append(source.Aliases, other.Name)
					}
				}
				pushOne(source)
			}
		})
	}
	group.Wait()
}

// progressEvery keeps the lines of a long import few, in a log.
const progressEvery = 2 * time.Second

// printProgress says that indexing begins, and returns a function that prints how far it has come, now and then. It is for where a bar can't be drawn.
func printProgress(log io.Writer, repositories int, now func() time.Time) func(share float64) {
	shown, shownAt := 0, now()
	show := func() {
		fmt.Fprintf(log, "Indexing %s: %d%%\n", english.Plural(repositories, "repository", "repositories"), shown)
	}
	show()
	return func(share float64) {
		if percent := int(100 * share); percent > shown && now().Sub(shownAt) >= progressEvery {
			shown, shownAt = percent, now()
			show()
		}
	}
}

// ByPlace groups the sources that are ways to one folder. In each group, links come last.
func ByPlace(sources []*Source) (groups [][]*Source) {
	var direct, links []*Source
	for _, source := range sources {
		if isSymlink(source.Path) {
			links = append(links, source)
		} else {
			direct = append(direct, source)
		}
	}
	index := map[string]int{}
	for _, source := range slices.Concat(direct, links) {
		i, isKnown := index[source.Origin.Place]
		if !isKnown {
			i, index[source.Origin.Place] = len(groups), len(groups)
			groups = append(groups, nil)
		}
		groups[i] = append(groups[i], source)
	}
	return groups
}
