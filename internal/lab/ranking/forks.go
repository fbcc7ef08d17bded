package ranking

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/bench"
	"github.com/spur-search/spur/internal/lab/load"
)

// Forks buries a repository's definitions under those of its forks, and judges whether the originals still come first.
type Forks struct {
	Server *client.Client
	// Files are all that the server holds, and Tree is the repository to fork.
	Files []*File
	Tree  []bench.File
	// Count is how many forks to push, and Names how many common names to sample.
	Count, Names int
}

// Print samples names that the repository defines, pushes forks that each edit every file of theirs
// that defines one, and writes a table. An edited file never counts as the wanted one.
func (f Forks) Print(ctx context.Context, out io.Writer, random *rand.Rand) error {
	inTree := map[string]bool{}
	for _, file := range f.Tree {
		inTree[file.Blob] = true
	}
	names := slices.DeleteFunc(Names(f.Files), func(n *Name) bool {
		return n.Files <= commonFiles || !slices.ContainsFunc(n.DefinedIn, func(file *File) bool { return inTree[file.Blob] })
	})
	if len(names) == 0 {
		return fmt.Errorf("the repository defines no name that is in over %d files", commonFiles)
	}
	names = sample(random, names, f.Names)
	edited := map[string]bool{}
	for _, name := range names {
		for _, file := range name.DefinedIn {
			if inTree[file.Blob] {
				edited[file.Blob] = true
			}
		}
	}
	fmt.Fprintf(out, "Each of %d forks has %d files, and edits %d.\n\n%s\n", f.Count, len(f.Tree), len(edited), tableHead)

	if err := f.printRows(ctx, out, "Spur, before the forks", names); err != nil {
		return err
	}
	numbers := make([]int, f.Count)
	for i := range numbers {
		numbers[i] = i
	}
	const atOnce = 16
	err := load.Each(ctx, atOnce, slices.Values(numbers), func(ctx context.Context, number int) error { return f.push(ctx, number, edited) })
	if err != nil {
		return err
	}
	return f.printRows(ctx, out, "Spur, with the forks", names)
}

func (f Forks) printRows(ctx context.Context, out io.Writer, engine string, names []*Name) error {
	for _, row := range []row{{"Common name", names, false}, {"symbol: common name", names, true}} {
		outcomes, err := ask(ctx, Spur(f.Server), indexByBlob(f.Files), row.names, row.onlyDefinitions)
		if err != nil {
			return err
		}
		printRow(out, row.title, engine, outcomes)
	}
	return nil
}

// push makes one fork, and returns once it is searchable.
func (f Forks) push(ctx context.Context, number int, edited map[string]bool) error {
	repo := fmt.Sprintf("fork%d/%s", number, f.Tree[0].Repo)
	if err := f.Server.PutRepo(ctx, repo, api.RepoSettings{Public: true, Fork: true}); err != nil {
		return fmt.Errorf("creating %s: %w", repo, err)
	}
	lines := func(yield func(api.PushLine, error) bool) {
		for _, file := range f.Tree {
			line := api.PushLine{Path: file.Path, Blob: file.Blob}
			if edited[file.Blob] {
				line = api.PushLine{Path: file.Path, Content: new(fmt.Sprintf("%s\n// Edited in fork %d.\n", file.Text, number))}
			}
			if !yield(line, nil) {
				return
			}
		}
	}
	header := api.PushHeader{Repo: repo, Commit: "fork", Base: new(""), Full: true, Files: len(f.Tree)}
	answer, err := f.Server.Push(ctx, client.Push{Header: header, Lines: lines, Wait: true})
	if err != nil {
		return fmt.Errorf("pushing %s: %w", repo, err)
	}
	if !answer.Searchable {
		return fmt.Errorf("%s wasn't searchable within a minute", repo)
	}
	return nil
}
