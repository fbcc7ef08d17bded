package pushtest

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// Changes returns what git's log says of each line that a history of HEAD has, in sorted rows of
// COMMIT DATE IS-MAINLINE PATH SIGN+NUMBER TEXT. The files must be plain text.
func (d Dir) Changes() (rows []string) {
	labels, sideMerges := d.labelCommits()
	for merge, parents := range sideMerges {
		for _, row := range d.ownLines(merge, parents) {
			rows = append(rows, labels[merge]+" "+row)
		}
		labels[merge] = ""
	}
	log := d.Git("-c", "core.quotePath=false", "log", "-p", "-U0", "--no-renames", "--diff-merges=first-parent", "--format=commit %H", "HEAD")
	var label, path string
	var isInHunk bool
	numbers := map[byte]int{}
	for line := range strings.SplitSeq(log, "\n") {
		switch {
		case strings.HasPrefix(line, "commit "):
			label, isInHunk = labels[line[len("commit "):]], false
		case strings.HasPrefix(line, "diff --git "):
			names := line[len("diff --git "):]
			path, isInHunk = names[len("a/"):len(names)/2], false
		case strings.HasPrefix(line, "@@ "):
			isInHunk = true
			for _, side := range strings.Fields(line)[1:3] {
				first, _, _ := strings.Cut(side[1:], ",")
				number, err := strconv.Atoi(first)
				require.NoError(d.t, err)
				numbers[side[0]] = number
			}
		case isInHunk && label != "" && line != "" && line[0] != '\\':
			rows = append(rows, fmt.Sprintf("%s %s %c%d %s", label, path, line[0], numbers[line[0]], line[1:]))
			numbers[line[0]]++
		}
	}
	slices.Sort(rows)
	return rows
}

// labelCommits returns the first three columns for each commit, and the parents of each side merge.
func (d Dir) labelCommits() (labels map[string]string, sideMerges map[string][]string) {
	labels, sideMerges = map[string]string{}, map[string][]string{}
	label := func(commit string, seconds int64, isMainline bool) {
		labels[commit] = fmt.Sprint(commit, " ", time.Unix(seconds, 0).UTC().Format(time.RFC3339), " ", isMainline)
	}
	parse := func(line string) (seconds int64, commit string, parents []string) {
		words := strings.Fields(line)
		seconds, err := strconv.ParseInt(words[0], 10, 64)
		require.NoError(d.t, err)
		return seconds, words[1], words[2:]
	}
	for line := range strings.Lines(d.Git("rev-list", "--parents", "--timestamp", "HEAD")) {
		seconds, commit, parents := parse(line)
		label(commit, seconds, false)
		if len(parents) > 1 {
			sideMerges[commit] = parents
		}
	}
	var date int64
	for line := range strings.Lines(d.Git("rev-list", "--first-parent", "--reverse", "--timestamp", "HEAD")) {
		seconds, commit, _ := parse(line)
		date = max(date, seconds)
		label(commit, date, true)
		delete(sideMerges, commit)
	}
	return labels, sideMerges
}

// ownLines returns the last three columns for each line that a merge has, and that none of its parents has in that file.
func (d Dir) ownLines(merge string, parents []string) (rows []string) {
	inherited := map[string]bool{}
	for _, commit := range append(slices.Clone(parents), merge) {
		listing, _ := d.command("grep", "-z", "-n", "", commit).Output() // A commit with no line is a failure.
		for line := range strings.Lines(string(listing)) {
			fields := strings.SplitN(strings.TrimSuffix(line[len(commit)+1:], "\n"), "\x00", 3)
			path, number, text := fields[0], fields[1], fields[2]
			if commit != merge {
				inherited[path+"\x00"+text] = true
			} else if !inherited[path+"\x00"+text] {
				rows = append(rows, fmt.Sprintf("%s +%s %s", path, number, text))
			}
		}
	}
	return rows
}
