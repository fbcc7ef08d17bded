package ranking

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/bench"
	"github.com/spur-search/spur/internal/search/symbols"
)

const (
	pageSize = 20
	// A name is common if more than this many distinct files have it as a whole word, in its exact case.
	commonFiles = 50
)

// plainName is a name that both engines read as a literal, and that is long enough to have a trigram.
var plainName = regexp.MustCompile(`^[A-Za-z_]\w{2,}$`)

// Name is one that Ctags says is defined somewhere.
type Name struct {
	Text string
	// Files counts the distinct files that have it as a whole word.
	Files     int
	DefinedIn []*File
}

// Names lists every plain name with a required definition, sorted.
func Names(files []*File) []*Name {
	names := map[string]*Name{}
	for _, file := range files {
		for _, tag := range file.Tags {
			if !tag.Required || !plainName.MatchString(tag.Name) {
				continue
			}
			if names[tag.Name] == nil {
				names[tag.Name] = &Name{Text: tag.Name}
			}
			name := names[tag.Name]
			n := len(name.DefinedIn)
			if n == 0 || name.DefinedIn[n-1] != file {
				name.DefinedIn = append(name.DefinedIn, file)
			}
		}
	}
	lastSeenIn := map[*Name]*File{}
	for _, file := range files {
		for word := range bytes.FieldsFuncSeq(file.Text, separatesWords) {
			if name := names[string(word)]; name != nil && lastSeenIn[name] != file {
				lastSeenIn[name] = file
				name.Files++
			}
		}
	}
	return slices.SortedFunc(maps.Values(names), func(a, b *Name) int { return strings.Compare(a.Text, b.Text) })
}

func separatesWords(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) }

// Engine is a search engine to judge.
type Engine struct {
	Name string
	// Page returns the blobs on the first page for a name, best first.
	Page func(ctx context.Context, name string, onlyDefinitions bool) ([]string, error)
}

// Spur searches as a user would: the bare name, or symbol:name.
func Spur(server *client.Client) Engine {
	return Engine{"Spur", func(ctx context.Context, name string, onlyDefinitions bool) ([]string, error) {
		query := `"` + name + `"` // The quotes matter only for AND, NOT and OR.
		if onlyDefinitions {
			query = "symbol:" + name
		}
		answer, err := server.Search(ctx, api.SearchRequest{Query: query, Limit: pageSize, MaxLines: 1, MaxLocations: 1})
		if err != nil {
			return nil, err
		}
		blobs := make([]string, len(answer.Results))
		for i, result := range answer.Results {
			blobs[i] = result.Blob
		}
		return blobs, nil
	}}
}

// Zoekt searches a zoekt-webserver -rpc with its default rule for case, which is exact if the name has a capital.
func Zoekt(url string, folder *bench.Folder) Engine {
	return Engine{"Zoekt", func(ctx context.Context, name string, onlyDefinitions bool) ([]string, error) {
		query := `"` + name + `"`
		if onlyDefinitions {
			query = "sym:" + name
		}
		return bench.Zoekt{Limit: pageSize}.Page(ctx, url, folder, query)
	}}
}

// Outcome is where an engine put a name's definition.
type Outcome struct {
	Name *Name
	// Rank is that of the first file that defines the name, from 1. It is 0 if the page has none.
	Rank int
	// JudgedRank is the rank without the files of languages that Spur knows and Ctags doesn't, such as Scala.
	// Those may well define the name, but can never count.
	JudgedRank int
	// First is the file that came first, if any did.
	First *File
	// Refused says that the engine wouldn't run the query.
	Refused bool
}

// ask searches for each name.
func ask(ctx context.Context, engine Engine, byBlob map[string]*File, names []*Name, onlyDefinitions bool) ([]Outcome, error) {
	outcomes := make([]Outcome, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4) // Few enough that no search is cut short by the others.
	for i, name := range names {
		group.Go(func() error {
			page, err := engine.Page(ctx, name.Text, onlyDefinitions)
			refusal, _ := errors.AsType[*api.Error](err)
			refused := refusal != nil && (refusal.Code == api.CodeInvalidQuery || refusal.Code == api.CodeTooBroad)
			if err != nil && !refused {
				return fmt.Errorf("asking %s for %s: %w", engine.Name, name.Text, err)
			}
			outcomes[i] = judgePage(name, page, byBlob)
			outcomes[i].Refused = refused
			return nil
		})
	}
	return outcomes, group.Wait()
}

func judgePage(name *Name, page []string, byBlob map[string]*File) Outcome {
	outcome := Outcome{Name: name}
	unjudged := 0
	for i, blob := range page {
		file := byBlob[blob]
		if i == 0 {
			outcome.First = file
		}
		if slices.Contains(name.DefinedIn, file) {
			outcome.Rank, outcome.JudgedRank = i+1, i+1-unjudged
			break
		}
		if file != nil && file.Parser == "" && symbols.GrammarOf(file.Language) != symbols.None {
			unjudged++
		}
	}
	return outcome
}

// meanReciprocal returns the mean reciprocal rank, with its 95% confidence interval.
func meanReciprocal(ranks []int) string {
	var sum, squares float64
	for _, rank := range ranks {
		if rank > 0 {
			sum += 1 / float64(rank)
			squares += 1 / float64(rank*rank)
		}
	}
	n := float64(max(len(ranks), 1))
	mean := sum / n
	return fmt.Sprintf("%.3f ± %.3f", mean, 1.96*math.Sqrt(max(squares/n-mean*mean, 0)/n))
}

// Comparison judges engines that hold the same files.
type Comparison struct {
	Files   []*File
	Engines []Engine
	// Names is how many to sample for each row, and Examples how many of the first engine's misses to show.
	Names, Examples int
}

// Print writes a table of mean reciprocal ranks, then the misses.
func (c Comparison) Print(ctx context.Context, out io.Writer, random *rand.Rand) error {
	all := Names(c.Files)
	if len(all) == 0 {
		return errors.New("the files have no definitions that Ctags knows")
	}
	common := slices.DeleteFunc(slices.Clone(all), func(n *Name) bool { return n.Files <= commonFiles })
	fmt.Fprintf(out, "%d names are defined, and %d of them are in over %d files.\n\n", len(all), len(common), commonFiles)
	common, all = sample(random, common, c.Names), sample(random, all, c.Names)

	byBlob := indexByBlob(c.Files)
	var misses []string
	fmt.Fprintln(out, tableHead)
	for _, row := range []row{{"Common name", common, false}, {"Any name", all, false}, {"symbol: common name", common, true}, {"symbol: any name", all, true}} {
		for i, engine := range c.Engines {
			outcomes, err := ask(ctx, engine, byBlob, row.names, row.onlyDefinitions)
			if err != nil {
				return err
			}
			printRow(out, row.title, engine.Name, outcomes)
			if i == 0 {
				misses = append(misses, c.describeMisses(row.title, outcomes)...)
			}
		}
	}
	for _, miss := range misses {
		fmt.Fprintln(out, miss)
	}
	return nil
}

// row is one way to search for some names.
type row struct {
	title           string
	names           []*Name
	onlyDefinitions bool
}

func indexByBlob(files []*File) map[string]*File {
	byBlob := map[string]*File{}
	for _, file := range files {
		byBlob[file.Blob] = file
	}
	return byBlob
}

const tableHead = "| Query | Names | Engine | MRR | In judged languages | First | Not on the page | Refused |\n|---|---|---|---|---|---|---|---|"

func printRow(out io.Writer, title, engine string, outcomes []Outcome) {
	var first, absent, refused int
	var ranks, judgedRanks []int
	for _, o := range outcomes {
		ranks = append(ranks, o.Rank)
		judgedRanks = append(judgedRanks, o.JudgedRank)
		switch {
		case o.Refused:
			refused++
		case o.Rank == 0:
			absent++
		case o.Rank == 1:
			first++
		}
	}
	fmt.Fprintf(out, "| %s | %d | %s | %s | %s | %d | %d | %d |\n",
		title, len(outcomes), engine, meanReciprocal(ranks), meanReciprocal(judgedRanks), first, absent, refused)
}

func (c Comparison) describeMisses(title string, outcomes []Outcome) (lines []string) {
	for _, o := range outcomes {
		if o.JudgedRank == 1 || len(lines) >= c.Examples {
			continue
		}
		first := "nothing"
		if o.First != nil {
			first = describeFirst(o.First, o.Name.Text)
		}
		wanted := o.Name.DefinedIn[0]
		tag := wanted.Tags[slices.IndexFunc(wanted.Tags, func(t Tag) bool { return t.Required && t.Name == o.Name.Text })]
		lines = append(lines, fmt.Sprintf("%s, rank %d: %s\n    wanted: %s\n    first:  %s", title, o.Rank, o.Name.Text, Disagreement{wanted, tag}, first))
	}
	return lines
}

// describeFirst shows what Spur takes for the name's definition in a file, if anything.
func describeFirst(file *File, name string) string {
	for _, tag := range asTags(file.Text, symbols.Find(symbols.GrammarOf(file.Language), file.Text, nil)) {
		if tag.Name == name {
			return Disagreement{file, tag}.String()
		}
	}
	return fmt.Sprintf("no definition in %q", file.Repo+"/"+file.Path)
}
