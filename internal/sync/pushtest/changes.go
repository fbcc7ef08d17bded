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
	labels := d.labelCommits()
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

// labelCommits returns the first three columns for each commit but the side merges.
func (d Dir) labelCommits() map[string]string {
	labels, parents := map[string]string{}, map[string][]string{}
	for line := range strings.Lines(d.Git("rev-list", "--parents", "HEAD")) {
		parents[strings.Fields(line)[0]] = strings.Fields(line)[1:]
	}
	var date int64
	var label func(commit string, isMainline bool)
	label = func(commit string, isMainline bool) {
		if _, isSeen := labels[commit]; isSeen {
			return
		}
		labels[commit] = ""
		if isMainline || len(parents[commit]) < 2 {
			labels[commit] = fmt.Sprint(commit, " ", time.Unix(date, 0).UTC().Format(time.RFC3339), " ", isMainline)
		}
		for _, parent := range parents[commit] {
			label(parent, false)
		}
	}
	for line := range strings.Lines(d.Git("rev-list", "--first-parent", "--reverse", "--timestamp", "HEAD")) {
		seconds, err := strconv.ParseInt(strings.Fields(line)[0], 10, 64)
		require.NoError(d.t, err)
		date = max(date, seconds)
		label(strings.Fields(line)[1], true)
	}
	return labels
}
