package gitpush

import (
	"fmt"
	"strconv"

	"github.com/dustin/go-humanize/english"
)

// maxOmittedNamed keeps a notice that each push repeats to one line.
const maxOmittedNamed = 3

// omissions is what a plain folder's listing left out, though its user may expect to find it.
type omissions struct {
	// hidden and repos are folders that no rule ignores.
	hidden, repos []string
	// emptiedBy is one of the rules that have left the folder no visible file, or "".
	emptiedBy string
}

// add notes a folder that is apart. One that the user ignores won't be missed.
func (o *omissions) add(rules *ignorer, dir string) error {
	ignored, err := rules.ignoresFolder(dir)
	switch {
	case err != nil, ignored, isSpurData(dir):
	case isRepo(dir):
		o.repos = append(o.repos, dir)
	default:
		o.hidden = append(o.hidden, dir)
	}
	return err
}

// Omissions returns a line for each kind of thing that the last push of a plain folder left out.
func (s *Source) Omissions() (lines []string) {
	plain, isPlain := s.tree.(*folder)
	if !isPlain {
		return nil
	}
	omitted := plain.omitted
	if len(omitted.hidden) > 0 {
		lines = append(lines, fmt.Sprintf("%s leaves out hidden folders: %s. To index one, give its path.", s.Name, firstOf(omitted.hidden)))
	}
	// Without a name, the same command pushes them as repositories of their own.
	if len(omitted.repos) > 0 && s.TakeOver {
		lines = append(lines, fmt.Sprintf("%s leaves out git repositories: %s. To index one, give its path.", s.Name, firstOf(omitted.repos)))
	}
	if omitted.emptiedBy != "" {
		lines = append(lines, fmt.Sprintf("%s leaves out all its visible files, by rules such as %q in a .gitignore or in git's excludes.", s.Name, omitted.emptiedBy))
	}
	return lines
}

func firstOf(paths []string) string {
	var words []string
	for _, path := range paths[:min(len(paths), maxOmittedNamed)] {
		words = append(words, strconv.Quote(path))
	}
	if more := len(paths) - len(words); more > 0 {
		words = append(words, fmt.Sprint(more, " more"))
	}
	return english.WordSeries(words, "and")
}
