package git

import (
	"context"
	"fmt"
	"strings"
)

// peeled follows a name or an id, and stands for what lies behind all its tags.
const peeled = "^{}"

// Ref is a branch or a tag, by its whole name, with the commit that it stands for.
type Ref struct{ Name, Commit string }

// Object is what an id stands for, once its tags are followed. It is zero if the repository lacks it.
type Object struct {
	ID       string
	IsCommit bool
}

// Refs lists the wanted branches and tags that stand for commits, the highest version first.
// It fails if the repository may have lost one through damage, which git would pass over.
func (r Repo) Refs(ctx context.Context, wanted func(name string) bool) ([]Ref, error) {
	listing, err := r.Run(ctx, "for-each-ref", "--format=%(objectname) %(refname)", "refs/heads", "refs/tags")
	if err != nil {
		return nil, err
	}
	if err := r.CheckBranchesAndTags(ctx); err != nil {
		return nil, err
	}
	listed := ParseListing(listing, wanted)
	objects, err := r.ObjectsOf(ctx, listed)
	if err != nil {
		return nil, err
	}
	var refs []Ref
	for i, object := range objects {
		if object.ID == "" {
			return nil, &Error{verb: "refs", said: listed[i].Name + " names an object that has been lost; restore it, or remove that ref"}
		}
		if object.IsCommit {
			refs = append(refs, Ref{Name: listed[i].Name, Commit: object.ID})
		}
	}
	return refs, nil
}

// ParseListing reads lines of an object id and a name, and puts the highest version first. Where ls-remote gives what lies behind
// a tag, that takes the tag's place. No listing tells a commit from a tree or a blob: see ObjectsOf.
func ParseListing(listing string, wanted func(name string) bool) []Ref {
	ids := ParseRefs(listing)
	var refs []Ref
	for line := range strings.Lines(listing) {
		fields := Words(line)
		if len(fields) != 2 || !IsID(fields[0]) || strings.HasSuffix(fields[1], peeled) || !wanted(fields[1]) {
			continue
		}
		ref := Ref{Name: fields[1], Commit: fields[0]}
		if behind, isAnnotated := ids[ref.Name+peeled]; isAnnotated {
			ref.Commit = behind
		}
		refs = append(refs, ref)
	}
	sortHighestFirst(refs)
	return refs
}

// ObjectsOf looks up each ref's id, which need not be that of a commit, or of anything here.
func (r Repo) ObjectsOf(ctx context.Context, refs []Ref) ([]Object, error) {
	if len(refs) == 0 {
		return nil, nil
	}
	var questions strings.Builder
	for _, ref := range refs {
		questions.WriteString(ref.Commit + peeled + "\n")
	}
	answers, err := r.RunWithInput(ctx, questions.String(), "cat-file", "--buffer", "--batch-check=%(objectname) %(objecttype)")
	if err != nil {
		return nil, err
	}
	var objects []Object
	for answer := range strings.SplitSeq(answers, "\n") {
		var object Object
		// Git repeats the question about an absent object, and that is no id.
		if id, kind, _ := strings.Cut(answer, " "); IsID(id) {
			object = Object{ID: id, IsCommit: kind == "commit"}
		}
		objects = append(objects, object)
	}
	if len(objects) != len(refs) {
		return nil, fmt.Errorf("git cat-file answered for %d of %d objects", len(objects), len(refs))
	}
	return objects, nil
}
