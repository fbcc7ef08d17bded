package gitpush

import (
	"errors"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
)

// Selection says which branches and tags are pushed beside the default branch. The zero value has none.
// A pusher leaves alone the server's refs that it doesn't select, so several may share a repository.
type Selection struct{ patterns []pattern }

// pattern is one --branch or --tag.
type pattern struct {
	// flag and written are as the user gave them.
	flag, written string
	prefix        string
	glob          *query.NameGlob
}

// AddFlags has --branch and --tag fill the selection.
func (s *Selection) AddFlags(flags *pflag.FlagSet) {
	flags.Func("branch", "also index the branches that match this `GLOB`, such as 'release/*'; may be repeated", s.AddBranches)
	flags.Func("tag", "also index the tags that match this `GLOB`, such as 'v*'; may be repeated", s.AddTags)
}

// AddBranches selects the branches that match a glob, as branch: in a query does.
func (s *Selection) AddBranches(glob string) error { return s.add("--branch", api.BranchPrefix, glob) }

// AddTags is AddBranches for tags.
func (s *Selection) AddTags(glob string) error { return s.add("--tag", api.TagPrefix, glob) }

func (s *Selection) add(flag, prefix, written string) error {
	// Git allows none of these in a name. They mostly mean that a regex, a refspec or two globs were given.
	if written == "" || strings.ContainsAny(written, ` ~^:[\`) {
		return errors.New("no branch or tag can match that; a glob has * for any text, ? for one character and {a,b} for either")
	}
	glob, err := query.CompileNameGlob(strings.TrimPrefix(written, prefix))
	if err != nil {
		return err
	}
	s.patterns = append(s.patterns, pattern{flag: flag, written: written, prefix: prefix, glob: glob})
	return nil
}

// String returns the flags as they were given.
func (s Selection) String() string {
	var flags []string
	for _, p := range s.patterns {
		flags = append(flags, p.flag+" "+p.written)
	}
	return strings.Join(flags, " ")
}

// IsEmpty reports a selection without patterns.
func (s Selection) IsEmpty() bool { return len(s.patterns) == 0 }

// HasTags reports whether any tag could be selected.
func (s Selection) HasTags() bool {
	return slices.ContainsFunc(s.patterns, func(p pattern) bool { return p.prefix == api.TagPrefix })
}

// Prefixes returns how the whole names of selected refs may begin.
func (s Selection) Prefixes() (prefixes []string) {
	for _, p := range s.patterns {
		if !slices.Contains(prefixes, p.prefix) {
			prefixes = append(prefixes, p.prefix)
		}
	}
	return prefixes
}

// Has reports whether a ref, by its whole name, is selected.
func (s Selection) Has(ref string) bool {
	return slices.ContainsFunc(s.patterns, func(p pattern) bool { return p.matches(ref) })
}

func (p pattern) matches(ref string) bool {
	name, isOfKind := strings.CutPrefix(ref, p.prefix)
	return isOfKind && p.glob.Match(name)
}
