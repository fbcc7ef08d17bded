package query

// HoldsForOwner evaluates a term for those of an owner's repositories that the query doesn't name, alone or in a group.
// It goes by the owner's name. Ids would tell which owners exist, since all the others share the id 0.
func (t *Term) HoldsForOwner(owner string) Tri {
	switch {
	case t.Kind == Org && t.Name == owner:
		return Yes
	case t.Kind.NamesRepos():
		return No
	}
	return Maybe
}
