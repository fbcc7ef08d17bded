package oracle

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// Doc is a file at one location.
type Doc struct {
	// Repo is a repository's name, or the long name of one of its refs.
	Repo, Path string
	// Branch is the name of a default branch. Empty stands for DefaultBranch.
	Branch         string
	Fork, Archived bool
	// Topics are joined by spaces.
	Topics string
	Text   *Text
	// Date is zero if it is unknown.
	Date time.Time
}

// languages are the extensions that the generator uses and that Linguist gives to one language.
var languages = map[string]string{".go": "Go", ".py": "Python", ".rb": "Ruby", ".java": "Java"}

// Language returns the language of a generated path, or "" where the oracle has no opinion.
func Language(file string) string { return languages[path.Ext(file)] }

// Matcher evaluates a query. It remembers what it has scanned, and is for one goroutine.
type Matcher struct {
	root     *compiled
	positive []*compiled // the content patterns under no NOT
	// shown are those of positive that give lines.
	shown []*compiled
	lines map[*Text][]contract.Line
	// narrowed has the results of At, by the places of their shown terms in positive.
	narrowed map[string]*Matcher
	// word matches what counts as a whole word.
	word *regexp.Regexp
}

type compiled struct {
	Node
	kids      []*compiled
	pattern   *regexp.Regexp
	wholeText bool
	found     map[*Text]bool
}

// Compile prepares a query. It fails only for a regex that Go refuses.
func Compile(query Query) (*Matcher, error) {
	m := &Matcher{lines: map[*Text][]contract.Line{}, narrowed: map[string]*Matcher{}, word: plainWord}
	flags := "(?mi)"
	if query.ExactCase {
		flags = "(?m)"
	}
	var err error
	root := query.Root
	if !root.HasRefs() {
		root = And(Term(OpRef, "HEAD"), root)
	}
	m.root, err = m.compile(root, flags, true)
	m.shown = m.positive
	return m, err
}

func (m *Matcher) compile(node Node, flags string, positive bool) (*compiled, error) {
	c := &compiled{Node: node, found: map[*Text]bool{}}
	for _, kid := range node.Kids {
		next, err := m.compile(kid, flags, positive && node.Op != OpNot)
		if err != nil {
			return nil, err
		}
		c.kids = append(c.kids, next)
	}
	source := regexp.QuoteMeta(node.Value)
	switch {
	case node.Regex:
		source, c.wholeText = node.Value, spansLines(node.Value)
	case node.Op == OpSymbol:
		source = "^" + source + "$"
	case node.isRef():
		source = refSource(node)
	case node.Op == OpRepos:
		source = reposSource(node.Value)
	case node.Op == OpGlob:
		source = globSource(node.Value)
	}
	var err error
	c.pattern, err = regexp.Compile(flags + source)
	if err != nil {
		return nil, fmt.Errorf("term %s: %w", node, err)
	}
	if positive && (node.Op == OpText || node.Op == OpContent || node.Op == OpSymbol || node.Op == OpUses) {
		m.positive = append(m.positive, c)
	}
	return c, nil
}

// escapeOrFlags finds each escape, and each flag group that turns s on.
var escapeOrFlags = regexp.MustCompile(`\\.|\(\?[imU]*s`)

func spansLines(source string) bool {
	for _, found := range escapeOrFlags.FindAllString(source, -1) {
		if found == `\n` || found[0] == '(' {
			return true
		}
	}
	return false
}

var globWildcards = strings.NewReplacer(`\*\*`, `.*`, `\*`, `[^/]*`, `\?`, `[^/]`)

func globSource(glob string) string {
	rest, anchored := strings.CutPrefix(glob, "/")
	source := globWildcards.Replace(regexp.QuoteMeta(rest)) + `\z`
	if anchored {
		return `\A` + source
	}
	return source
}

// truth has three values, ordered so that AND is min and OR is max.
type truth int

const (
	no truth = iota
	maybe
	yes
)

func truthOf(holds bool) truth {
	if holds {
		return yes
	}
	return no
}

func (c *compiled) eval(term func(*compiled) truth) truth {
	switch c.Op {
	case OpAnd:
		all := yes
		for i := 0; i < len(c.kids) && all != no; i++ {
			all = min(all, c.kids[i].eval(term))
		}
		return all
	case OpOr:
		some := no
		for i := 0; i < len(c.kids) && some != yes; i++ {
			some = max(some, c.kids[i].eval(term))
		}
		return some
	case OpNot:
		return yes - c.kids[0].eval(term)
	default:
		return term(c)
	}
}

// Matches reports whether the whole query holds at this location.
func (m *Matcher) Matches(doc Doc) bool { return m.root.matches(doc) }

func (c *compiled) matches(doc Doc) bool {
	return c.eval(func(term *compiled) truth { return truthOf(term.holds(doc)) }) == yes
}

// Admits reports whether the query's repo:, org:, topic: and ref: terms leave a default branch or a ref a chance.
func (m *Matcher) Admits(name, branch string, topics ...string) bool {
	doc := Doc{Repo: name, Branch: branch, Topics: strings.Join(topics, " ")}
	return m.admits(doc, func(term Node) bool { return term.isOfRepo() || term.Op == OpTopic || term.isRef() })
}

// AdmitsSomeOf reports whether its repo: and org: terms alone do.
func (m *Matcher) AdmitsSomeOf(repo string) bool { return m.admits(Doc{Repo: repo}, Node.isOfRepo) }

// Searches is Admits with is:fork and is:archived too.
func (m *Matcher) Searches(doc Doc) bool {
	return m.admits(doc, func(term Node) bool {
		isOfSettings := term.Op == OpTopic || term.Op == OpIs && (term.Value == "fork" || term.Value == "archived")
		return term.isOfRepo() || term.isRef() || isOfSettings
	})
}

func (n Node) isOfRepo() bool { return n.Op == OpRepo || n.Op == OpRepos || n.Op == OpOrg }

func (m *Matcher) admits(doc Doc, isKnown func(Node) bool) bool {
	return m.root.eval(func(term *compiled) truth {
		if isKnown(term.Node) {
			return truthOf(term.holds(doc))
		}
		return maybe
	}) != no
}

func (c *compiled) holds(doc Doc) bool {
	repo, _, _ := strings.Cut(doc.Repo, ":")
	switch c.Op {
	case OpRef, OpBranch:
		return c.selects(doc)
	case OpText:
		return c.pattern.MatchString(doc.Path) || c.inContent(doc.Text)
	case OpContent:
		return c.inContent(doc.Text)
	case OpSymbol, OpUses:
		return Language(doc.Path) == "Go" && c.inContent(doc.Text)
	case OpPath, OpGlob:
		return c.pattern.MatchString(doc.Path)
	case OpRepo:
		return strings.EqualFold(repo, c.Value)
	case OpOrg:
		return strings.HasPrefix(strings.ToLower(repo), strings.ToLower(c.Value)+"/")
	case OpRepos:
		return c.pattern.MatchString(repo)
	case OpTopic:
		return slices.Contains(strings.Fields(doc.Topics), c.Value)
	case OpAfter, OpBefore:
		return !doc.Date.IsZero() && doc.Date.Before(timeOf(c.Value)) == (c.Op == OpBefore)
	case OpLanguage:
		return strings.EqualFold(Language(doc.Path), c.Value)
	default:
		return c.Value == "fork" && doc.Fork || c.Value == "archived" && doc.Archived ||
			c.Value == "vendored" && strings.HasPrefix(doc.Path, "vendor/")
	}
}

func (c *compiled) inContent(text *Text) bool {
	found, known := c.found[text]
	if !known {
		if c.wholeText || c.Op == OpSymbol || c.Op == OpUses {
			c.eachMatch(text, func(int, [2]int) { found = true })
		} else {
			found = slices.ContainsFunc(text.Lines, c.pattern.MatchString)
		}
		c.found[text] = found
	}
	return found
}

// eachMatch reports the part of each match that lies on each line, by the line's index.
func (c *compiled) eachMatch(text *Text, each func(line int, span [2]int)) {
	if c.Op == OpSymbol {
		for i, line := range text.Lines {
			if name, start := definedBy(line); name != "" && c.pattern.MatchString(name) {
				each(i, [2]int{start, start + len(name)})
			}
		}
		return
	}
	if c.Op == OpUses {
		for i, line := range text.Lines {
			if start, ok := useIn(line, c.Value); ok {
				each(i, [2]int{start, start + len(c.Value)})
			}
		}
		return
	}
	if !c.wholeText {
		for i, line := range text.Lines {
			for _, match := range c.pattern.FindAllStringIndex(line, -1) {
				each(i, [2]int(match))
			}
		}
		return
	}
	// A line owns its newline, so a match that ends with one doesn't touch the next line.
	line, start := 0, 0
	for _, match := range c.pattern.FindAllStringIndex(text.Whole, -1) {
		for ; line < len(text.Lines); line++ {
			length := len(text.Lines[line])
			if match[0] <= start+length {
				each(line, [2]int{max(match[0]-start, 0), min(match[1]-start, length)})
				if match[1] <= start+length+1 {
					break
				}
			}
			start += length + 1
		}
	}
}
