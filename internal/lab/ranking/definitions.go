package ranking

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/search/symbols"
)

// Agreement compares Spur's definitions in one language with those of Ctags.
type Agreement struct {
	Files, Bytes int
	// Required counts the definitions of Ctags that Spur must find, and Reported all of Spur's.
	Required, Reported int
	// Missed are those that only Ctags has, and Extra those that only Spur has.
	Missed, Extra []Disagreement
	// Globals counts the global variables of Ctags, and MissedGlobals has those that Spur lacks.
	Globals       int
	MissedGlobals []Disagreement
	// Judged is false for a language that Ctags doesn't know.
	Judged bool
	Took   time.Duration
}

// Disagreement is a definition that only one side has.
type Disagreement struct {
	File *File
	Tag
}

func (d Disagreement) String() string {
	var source []byte
	number := 0
	for line := range bytes.Lines(d.File.Text) {
		number++
		if number == d.Line {
			source = bytes.TrimSpace(line)
			break
		}
	}
	return fmt.Sprintf("%s %q at %q: %.100q", d.Kind, d.Name, fmt.Sprintf("%s/%s:%d", d.File.Repo, d.File.Path, d.Line), source)
}

// CompareDefinitions runs Spur's finder on every file, on one core, and returns the agreement for each language.
func CompareDefinitions(files []*File) map[string]*Agreement {
	byLanguage := map[string]*Agreement{}
	var found []symbols.Definition
	for _, file := range files {
		grammar := symbols.GrammarOf(file.Language)
		if grammar == symbols.None {
			continue
		}
		a := byLanguage[file.Language]
		if a == nil {
			a = &Agreement{Judged: file.Parser != ""}
			byLanguage[file.Language] = a
		}
		began := time.Now()
		found = symbols.Find(grammar, file.Text, found[:0])
		a.Took += time.Since(began)
		a.add(file, asTags(file.Text, found))
	}
	return byLanguage
}

func asTags(text []byte, found []symbols.Definition) []Tag {
	tags := make([]Tag, len(found))
	line, counted := 1, 0
	for i, d := range found {
		line += bytes.Count(text[counted:d.Start], []byte("\n"))
		counted = d.Start
		tags[i] = Tag{Name: string(text[d.Start:d.End]), Kind: d.Kind.String(), Line: line}
	}
	return tags
}

// add pairs a file's definitions by name: first those on the same line, then the rest, because Ctags puts some
// on the line of their body. Each is paired once, so a prototype beside its function counts as extra.
func (a *Agreement) add(file *File, ours []Tag) {
	a.Files++
	a.Bytes += len(file.Text)
	a.Reported += len(ours)
	var required, optional []Tag
	for _, tag := range file.Tags {
		if tag.Required {
			required = append(required, tag)
		} else {
			optional = append(optional, tag)
		}
		if tag.Global && !tag.Required {
			a.Globals++
		}
	}
	a.Required += len(required)

	withLine := func(t Tag) Tag { return Tag{Name: t.Name, Line: t.Line} }
	nameOnly := func(t Tag) Tag { return Tag{Name: t.Name} }
	for _, key := range []func(Tag) Tag{withLine, nameOnly} {
		ours, required = unpaired(ours, required, key), unpaired(required, ours, key)
		ours, optional = unpaired(ours, optional, key), unpaired(optional, ours, key)
	}
	for _, tag := range required {
		a.Missed = append(a.Missed, Disagreement{file, tag})
	}
	for _, tag := range optional {
		if tag.Global {
			a.MissedGlobals = append(a.MissedGlobals, Disagreement{file, tag})
		}
	}
	for _, tag := range ours {
		a.Extra = append(a.Extra, Disagreement{file, tag})
	}
}

// unpaired returns the tags that are left when each of the others has taken one with its key.
func unpaired(tags, others []Tag, key func(Tag) Tag) (left []Tag) {
	partners := map[Tag]int{}
	for _, tag := range others {
		partners[key(tag)]++
	}
	for _, tag := range tags {
		partners[key(tag)]--
		if partners[key(tag)] < 0 {
			left = append(left, tag)
		}
	}
	return left
}

// PrintAgreements writes a table, then a random sample of each language's disagreements.
func PrintAgreements(out io.Writer, byLanguage map[string]*Agreement, random *rand.Rand, examples int) {
	languages := slices.Sorted(maps.Keys(byLanguage))
	fmt.Fprintln(out, "| Language | Files | MB | Ctags has | Spur found | Spur has | Ctags agrees | Globals found | MB/s |\n|---|---|---|---|---|---|---|---|---|")
	for _, language := range languages {
		a := byLanguage[language]
		found, agreed := "", ""
		if a.Judged {
			found, agreed = percentLeft(a.Required, len(a.Missed)), percentLeft(a.Reported, len(a.Extra))
		}
		megabytes := float64(a.Bytes) / 1e6
		fmt.Fprintf(out, "| %s | %d | %.1f | %d | %s | %d | %s | %s | %.0f |\n",
			language, a.Files, megabytes, a.Required, found, a.Reported, agreed, percentLeft(a.Globals, len(a.MissedGlobals)), megabytes/a.Took.Seconds())
	}
	for _, language := range languages {
		for _, d := range sample(random, byLanguage[language].Missed, examples) {
			fmt.Fprintf(out, "%s, only Ctags: %s\n", language, d)
		}
		for _, d := range sample(random, byLanguage[language].MissedGlobals, examples) {
			fmt.Fprintf(out, "%s, a global that only Ctags has: %s\n", language, d)
		}
		for _, d := range sample(random, byLanguage[language].Extra, examples) {
			fmt.Fprintf(out, "%s, only Spur: %s\n", language, d)
		}
	}
}

func percentLeft(all, without int) string {
	if all == 0 {
		return ""
	}
	return fmt.Sprintf("%.1f%%", 100*float64(all-without)/float64(all))
}

// sample returns up to n different items.
func sample[T any](random *rand.Rand, items []T, n int) []T {
	shuffled := slices.Clone(items)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled[:min(max(n, 0), len(shuffled))]
}
