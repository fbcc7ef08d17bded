package gitpush

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
)

// whyWithheld says why --public doesn't apply to the source, and what to do about it. It returns "" if it does.
func (s *Source) whyWithheld(ctx context.Context) string {
	if s.IsRest {
		return "it is meant for the repositories in it. To publish its other files, give them a name with --repo"
	}
	if !s.IsFound {
		return ""
	}
	if reason := WhyWithheld(ctx, s.Path, s.IsNested); reason != "" {
		return reason + ". If it is private and shouldn't be, give its path"
	}
	return ""
}

// WhyWithheld says why --public doesn't apply to what was found at path, under a folder that the user named. It returns "" if it does.
// It goes by all that lies above the path, so the answer is the same whichever folder that was. isNested is as for Source.
func WhyWithheld(ctx context.Context, path string, isNested bool) string {
	if isNested || (isRepo(path) && slices.ContainsFunc(waysTo(filepath.Dir(path)), liesInRepo)) {
		return "it lies inside another repository"
	}
	if isLinked(path) {
		return "it is a linked work tree, which may have any fork's branch"
	}
	for _, way := range waysTo(path) {
		rules := ignorer{top: fileSystemRoot}
		switch ignored, err := rules.ignoresAllIn(ctx, way); {
		case err != nil:
			return fmt.Sprintf("a .gitignore above it can't be read (%v)", err)
		case ignored:
			return fmt.Sprintf("%q leaves it out", filepath.Join(rules.top, rules.lastMatch.file))
		}
	}
	return ""
}

// waysTo returns a path without its links and, if it has any, with them.
func waysTo(path string) []string { return slices.Compact([]string{resolve(path), path}) }

func liesInRepo(dir string) bool { return repoAround(dir) != "" }
