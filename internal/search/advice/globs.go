package advice

import (
	"regexp"
	"slices"
	"strings"

	"github.com/go-enry/go-enry/v2/data"

	"github.com/spur-search/spur/internal/search/query"
)

const (
	wholeFolderHint = "A glob must reach the end of a file's path. To take all that is in a folder, end it with /**."
	oneFolderHint   = "* stays in one folder, and ** crosses them."
)

var (
	// characterClass is a class as shells and ripgrep write it. A folder such as [id] or [user-id] has the same form.
	characterClass = regexp.MustCompile(`\[([!^]?)([\w-]+)\]`)
	// plainRanges are all of a class that can't be such a name.
	plainRanges = regexp.MustCompile(`^(?:\w-\w)+_?$`)
)

// wrongGlob finds what ripgrep or a shell would read in another way.
func wrongGlob(r *review, t query.Token) *finding {
	glob := t.Value
	mend := func(certainty confidence, hint, glob string) *finding {
		return found(certainty, hint, edit{t.ValueAt, t.End, glob})
	}
	lastPart := glob[strings.LastIndex(glob, "/")+1:]
	switch {
	case hasClass(glob) && strings.ContainsAny(glob, "!^"):
		return found(likely, "A glob has no [!ab]. List the other characters as {c,d}, or use a regex between slashes.")
	case hasClass(glob):
		return mend(likely, "A glob has no [ab]. Write {a,b}.", characterClass.ReplaceAllStringFunc(glob, asChoice))
	case !query.HasWildcard(glob):
		return nil
	case lastPart == "":
		return mend(likely, wholeFolderHint, glob+"**")
	case strings.Contains(glob, "*.{") && !strings.Contains(glob, ",") && strings.HasSuffix(glob, "}"):
		return mend(likely, "Braces make a choice only if they hold a comma.", strings.NewReplacer("{", "", "}", "").Replace(glob))
	case strings.HasSuffix(glob, "**"):
		return nil
	// An exclusion that matches nothing leaves the answer full, so these two are pointed out whatever was found.
	case r.excludes(t) && strings.HasSuffix(glob, "*") && strings.LastIndex(lastPart, ".") <= 0:
		return mend(likely, oneFolderHint, glob+"*")
	case r.excludes(t) && !strings.HasSuffix(glob, "*") && namesFolder(lastPart):
		return mend(likely, wholeFolderHint, glob+"/**")
	case strings.HasSuffix(glob, "*"):
		return mend(guess, oneFolderHint, glob+"*")
	case namesFolder(lastPart), !strings.Contains(lastPart, "."):
		return mend(guess, wholeFolderHint, glob+"/**")
	}
	return nil
}

// excludes reports whether a token's term takes files out of the answer.
func (r *review) excludes(t query.Token) bool {
	return slices.ContainsFunc(r.Terms, func(term query.Term) bool { return term.At == t.At && !term.Positive })
}

// namesFolder reports whether a glob's last part is like tests or .venv, and unlike *.go or Makefile.
func namesFolder(part string) bool {
	beforeChoice, _, _ := strings.Cut(part, "{")
	afterChoice := part[strings.LastIndex(part, "}")+1:]
	if strings.Contains(part, "{") && strings.Contains(beforeChoice+afterChoice, ".") {
		return false
	}
	for name := range strings.SplitSeq(strings.Trim(part, "{}"), ",") {
		hasExtension := strings.LastIndex(name, ".") > 0
		isKnownFile := len(data.LanguagesByFilename[strings.TrimPrefix(name, "*")]) > 0
		// Names in capitals are those of files such as OWNERS.
		if !hasExtension && !isKnownFile && name != strings.ToUpper(name) {
			return true
		}
	}
	return false
}

// hasClass reports whether a glob has brackets that are meant as a class, and not as part of a name.
func hasClass(glob string) bool {
	return slices.ContainsFunc(characterClass.FindAllStringSubmatch(glob, -1), func(class []string) bool {
		isNegated, members := class[1] != "", class[2]
		isEitherCase := len(members) == 2 && strings.EqualFold(members[:1], members[1:])
		isExtension := query.HasWildcard(glob) && strings.Contains(glob, "."+class[0])
		return isNegated || isEitherCase || isExtension || plainRanges.MatchString(members)
	})
}

// asChoice writes a class such as [a-cx] as {a,b,c,x}.
func asChoice(class string) string {
	pattern, err := regexp.Compile(class)
	if err != nil {
		return class
	}
	members := pattern.FindAllString("0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_-", -1)
	if len(members) == 1 {
		return members[0]
	}
	return "{" + strings.Join(members, ",") + "}"
}
