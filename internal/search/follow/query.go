package follow

import (
	"path"
	"regexp"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
)

// Query is a search in exact case. An empty field asks for nothing.
type Query struct {
	// Repo is the repository or the ref to search. With Elsewhere, the default branches of all other repositories are searched instead.
	Repo      string
	Elsewhere bool
	// Languages has Linguist's names, with commas between them.
	Languages string
	// Paths is a regex. Folder asks for the files that are directly in one, which is "." at the top.
	Paths, Folder string
	// A file must have a definition of Name in Owner, as symbol: finds them, or else a line that the regex Lines matches.
	Name, Owner, Lines string
}

// String writes the query in Spur's language.
func (q Query) String() string {
	repo, ref := api.SplitLongName(q.Repo)
	terms := []string{"case:yes"}
	switch {
	case q.Elsewhere:
		terms = append(terms, "-repo:"+query.Quote(repo))
	case ref != "":
		terms = append(terms, "repo:"+query.Quote(repo), "ref:"+query.Quote(ref))
	default:
		terms = append(terms, "repo:"+query.Quote(repo))
	}
	if q.Languages != "" {
		var languages []string
		for language := range strings.SplitSeq(q.Languages, ",") {
			languages = append(languages, "lang:"+query.Quote(language))
		}
		terms = append(terms, anyOf(languages))
	}
	if q.Paths != "" {
		terms = append(terms, "path:"+slashed(q.Paths))
	}
	if q.Folder != "" {
		terms = append(terms, "path:"+slashed("^"+literally(strings.TrimPrefix(q.Folder+"/", "./"))+"[^/]+$"))
	}
	var contents []string
	switch {
	case q.Owner != "":
		contents = append(contents, "symbol:"+query.Quote(q.Owner+"."+q.Name))
	case q.Name != "":
		contents = append(contents, "symbol:"+query.Quote(q.Name))
	}
	if q.Lines != "" {
		contents = append(contents, "content:"+slashed(q.Lines))
	}
	if len(contents) > 0 {
		terms = append(terms, anyOf(contents))
	}
	return strings.ToValidUTF8(strings.Join(terms, " "), "\uFFFD")
}

func anyOf(terms []string) string {
	if len(terms) == 1 {
		return terms[0]
	}
	return "( " + strings.Join(terms, " OR ") + " )"
}

func slashed(regex string) string { return "/" + strings.ReplaceAll(regex, "/", `\/`) + "/" }

// literally returns a regex for a text. The bytes of a path that aren't UTF-8 become U+FFFD, which matches them.
func literally(text string) string {
	return strings.ReplaceAll(regexp.QuoteMeta(string([]rune(text))), "\n", `\n`)
}

// folderOf returns a path's folder with its last slash, or "" at the top.
func folderOf(file string) string {
	folder, _ := path.Split(file)
	return folder
}

// foldersAround returns a path's folder, as folderOf does, and then each that is further up.
func foldersAround(file string) (folders []string) {
	const deepest = 16
	for file != "" && len(folders) < deepest {
		file = folderOf(strings.TrimSuffix(file, "/"))
		folders = append(folders, file)
	}
	return folders
}

var plainName = regexp.MustCompile(`^[\pL_][\pL\d_]*$`)

// asOwner returns a name if symbol: would read it as one part, and otherwise "".
func asOwner(name string) string {
	if len(name) > longestName || !plainName.MatchString(name) {
		return ""
	}
	return name
}
