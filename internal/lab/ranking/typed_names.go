package ranking

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	methodKinds = []string{"method", "function", "func", "member", "singletonMethod"}
	typeKinds   = []string{"class", "struct", "interface", "trait", "enum", "implementation", "module", "type"}
	scopeMarks  = regexp.MustCompile(`::|[.\\]`)
	// declaredPackage finds what Ctags leaves out of a scope in some languages.
	declaredPackage = regexp.MustCompile(`(?m)^(?:package|namespace) ([\w.\\]+);?$`)
	wordOfName      = regexp.MustCompile(`[A-Z]+[a-z0-9]*|[a-z0-9]+`)
	acronymAndWord  = regexp.MustCompile(`([A-Z])([A-Z][a-z])`)
)

// queriesByText gathers queries. Where several definitions give one text, any of their files will do.
type queriesByText map[string]*typedQuery

func (all queriesByText) add(form, text string, target *File) {
	if all[text] == nil {
		all[text] = &typedQuery{text: text, form: form}
	}
	all[text].targets = appendIfNew(all[text].targets, target)
}

func (all queriesByText) sorted() (queries []typedQuery) {
	for _, text := range slices.Sorted(maps.Keys(all)) {
		queries = append(queries, *all[text])
	}
	return queries
}

// qualifiedNames writes each method as Type.method and as a stack frame, and each class of Java and PHP by its full name.
func qualifiedNames(files []*File, _ *rand.Rand) []typedQuery {
	all := queriesByText{}
	for _, file := range files {
		var within []string
		declared := declaredPackage.FindSubmatch(file.Text)
		if declared != nil {
			within = scopeMarks.Split(string(declared[1]), -1)
		}
		for _, tag := range file.Tags {
			scope := scopeMarks.Split(tag.Scope, -1)
			owner := scope[len(scope)-1]
			switch {
			case !tag.Required || !plainName.MatchString(tag.Name):
			case slices.Contains(typeKinds, tag.Kind) && file.Parser == "Java" && tag.Scope == "":
				all.add("A full class name", strings.Join(append(slices.Clone(within), tag.Name), "."), file)
			case slices.Contains(typeKinds, tag.Kind) && file.Parser == "PHP" && within != nil:
				all.add("A full class name", strings.Join(append(slices.Clone(within), tag.Name), `\`), file)
			case slices.Contains(methodKinds, tag.Kind) && slices.Contains(typeKinds, tag.ScopeKind) && isTypeName(file, owner):
				separator := separatorOf(file.Parser)
				all.add("`Type"+separator+"method`", owner+separator+tag.Name, file)
				frame := frameOf(file, tag, within, scope)
				if frame != "" {
					all.add("A frame of "+file.Parser, frame, file)
				}
			}
		}
	}
	return all.sorted()
}

// isTypeName leaves out the objects that Ctags calls classes in JavaScript, and its names for anonymous types.
func isTypeName(file *File, name string) bool {
	isScript := file.Parser == "JavaScript" || file.Parser == "TypeScript"
	isAnonymous := strings.HasPrefix(name, "__anon") || strings.HasPrefix(name, "Anonymous") || strings.HasPrefix(name, "anonymous")
	return plainName.MatchString(name) && !isAnonymous && (!isScript || name[0] < 'a')
}

func separatorOf(parser string) string {
	switch parser {
	case "C++", "Rust", "PHP":
		return "::"
	case "Ruby":
		return "#"
	}
	return "."
}

// frameOf writes a method as its language's stack traces do.
func frameOf(file *File, tag Tag, within, scope []string) string {
	owner := scope[len(scope)-1]
	switch file.Parser {
	case "Java":
		name := tag.Name
		if name == owner {
			name = "<init>"
		}
		return fmt.Sprintf("at %s.%s.%s(%s:%d)", strings.Join(within, "."), strings.Join(scope, "$"), name, path.Base(file.Path), tag.Line)
	case "Python":
		return fmt.Sprintf(`File "/srv/app/%s", line %d, in %s`, file.Path, tag.Line, tag.Name)
	case "Go":
		return fmt.Sprintf("example.com/%s.(*%s).%s(0xc000123450, {0x1a2b3c0, 0x2})", path.Join(file.Repo, path.Dir(file.Path)), owner, tag.Name)
	case "JavaScript", "TypeScript":
		return fmt.Sprintf("at %s.%s (/srv/app/%s:%d:9)", owner, tag.Name, file.Path, tag.Line)
	case "C#":
		return fmt.Sprintf("at %s.%s(String name, Int32 count) in /src/%s:line %d", tag.Scope, tag.Name, file.Path, tag.Line)
	case "Ruby":
		return fmt.Sprintf("/srv/app/%s:%d:in `%s'", file.Path, tag.Line, tag.Name)
	case "C++":
		return fmt.Sprintf("#3  0x000055d0c1a2 in %s::%s (this=0x7ffd10) at %s:%d", tag.Scope, tag.Name, file.Path, tag.Line)
	}
	return ""
}

// namesAsWords writes the name of each type that has two to four words, in lower case.
func namesAsWords(files []*File, _ *rand.Rand) []typedQuery {
	all := queriesByText{}
	for _, file := range files {
		for _, tag := range file.Tags {
			if !tag.Required || !slices.Contains(typeKinds, tag.Kind) || !isTypeName(file, tag.Name) {
				continue
			}
			words := wordOfName.FindAllString(acronymAndWord.ReplaceAllString(tag.Name, "${1}_$2"), -1)
			if len(words) >= 2 && len(words) <= 4 {
				all.add("", strings.ToLower(strings.Join(words, " ")), file)
			}
		}
	}
	return all.sorted()
}
