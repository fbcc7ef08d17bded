package query

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// Parse parses a query. Its errors are *Fault.
func Parse(src string) (*Query, error) {
	if len(src) > MaxLength {
		return nil, tooLong(src)
	}
	if !utf8.ValidString(src) {
		return nil, Invalid(src, firstInvalid(src), `Send the query as UTF-8. /\x{FFFD}/ finds a file's invalid bytes.`, "the query is not UTF-8")
	}
	tokens, err := Lex(src)
	if err != nil {
		return nil, err
	}
	p := parser{src: src, all: tokens, tokens: tokens, roomForGlobs: MaxWrittenOut, roomForNames: maxNamesWrittenOut}
	if err := p.readCase(); err != nil {
		return nil, err
	}
	newestFirst, err := p.readSort()
	if err != nil {
		return nil, err
	}
	root, err := p.or()
	if err != nil {
		return nil, err
	}
	if root == nil {
		return nil, p.nothingToSearch(0)
	}
	q := &Query{Terms: p.terms, Root: root, ExactCase: p.exactCase, NewestFirst: newestFirst, Source: src, Tokens: tokens}
	if err := q.readHistory(); err != nil {
		return nil, err
	}
	if err := q.checkRefs(); err != nil {
		return nil, err
	}
	return q, nil
}

func firstInvalid(s string) int {
	for i, r := range s {
		if r == utf8.RuneError && !strings.HasPrefix(s[i:], string(utf8.RuneError)) {
			return i
		}
	}
	return len(s)
}

// parser descends through OR, AND and NOT. Its methods return a nil *Expr for
// a part that holds only settings, such as case: or sort:, which are not terms.
type parser struct {
	src string
	// tokens are those of all that have yet to be taken.
	all, tokens []Token
	terms       []Term
	exactCase   bool
	// depth counts the groups and NOTs around the current token, and nots the NOTs alone.
	depth, nots int
	// roomForGlobs and roomForNames are what is left of MaxWrittenOut and maxNamesWrittenOut.
	roomForGlobs, roomForNames int
	// instructions and wideClasses are the totals so far, for MaxProgram and MaxWideClasses.
	instructions, wideClasses int
	// refTerms and refWildcards are those for MaxRefTerms and MaxWildcards.
	refTerms, refWildcards int
	// groupTerms and groupWildcards are those for MaxGroupTerms and MaxWildcards.
	groupTerms, groupWildcards int
}

// readCase runs first, since case: applies to the terms before it too.
func (p *parser) readCase() error {
	seen := false
	for i, t := range p.tokens {
		if t.Qualifier != "case" {
			continue
		}
		if t.Negated || i > 0 && p.tokens[i-1].Kind == TokenNot {
			return p.fault(NegatedCase, t, "Leave it out to ignore case.", "case: can't be negated")
		}
		if t.Value != "yes" && t.Value != "no" {
			return p.fault(UnknownCase, t, "Write case:yes for exact case, or put the word in quotes to search for it.", "case: takes yes or no")
		}
		if seen && p.exactCase != (t.Value == "yes") {
			return Invalid(p.src, t.At, "case: applies to the whole query. Use /(?-i)Regex/ for exact case in one term.", "case:yes and case:no are both given")
		}
		seen, p.exactCase = true, t.Value == "yes"
	}
	return nil
}

func (p *parser) take() Token {
	t := p.tokens[0]
	if t.Kind != TokenEnd {
		p.tokens = p.tokens[1:]
	}
	return t
}

func (p *parser) or() (*Expr, error) {
	var result *Expr
	for {
		kid, err := p.and()
		if err != nil {
			return nil, err
		}
		result = join(Or, result, kid)
		if p.tokens[0].Kind != TokenOr {
			return result, nil
		}
		p.take()
	}
}

func (p *parser) and() (*Expr, error) {
	var result *Expr
	for {
		kid, err := p.unary()
		if err != nil {
			return nil, err
		}
		result = join(And, result, kid)
		switch p.tokens[0].Kind {
		case TokenEnd, TokenClose, TokenOr:
			return result, nil
		case TokenAnd:
			p.take()
		}
	}
}

// join combines two expressions, either of which may be nil, and keeps the tree flat.
func join(op Op, left, right *Expr) *Expr {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.Op != op:
		left = &Expr{Op: op, Kids: []*Expr{left}}
	}
	if right.Op == op {
		left.Kids = append(left.Kids, right.Kids...)
	} else {
		left.Kids = append(left.Kids, right)
	}
	return left
}

func (p *parser) unary() (*Expr, error) {
	t := p.take()
	switch t.Kind {
	case TokenTerm:
		return p.leaf(t)
	case TokenSetting:
		return nil, nil
	case TokenNot, TokenOpen:
		if p.depth == MaxDepth {
			return nil, tooDeep(p.src, t.At)
		}
		p.depth++
		defer func() { p.depth-- }()
		if t.Kind == TokenNot {
			return p.not(t)
		}
		return p.group(t)
	case TokenAnd, TokenOr:
		return nil, p.fault(LeadingOperator, t, fmt.Sprintf(`Put a term on each side of it, or write "%s" to search for the word.`, t.Value),
			"%s has no term before it", t.Value)
	default:
		if strings.TrimSpace(p.src) == "" {
			return nil, p.nothingToSearch(t.At)
		}
		return nil, p.fault(MissingTerm, t, "Add a term, or put the operator or parenthesis in quotes to search for it.", "a term is missing")
	}
}

func (p *parser) nothingToSearch(at int) error {
	return Invalid(p.src, at, `Give a word, a "quoted phrase", a /regex/ or a qualifier such as path:main.go.`, "there is nothing to search for")
}

func (p *parser) not(t Token) (*Expr, error) {
	p.nots++
	kid, err := p.unary()
	p.nots--
	if err != nil {
		return nil, err
	}
	if kid == nil {
		return nil, p.nothingToSearch(t.At)
	}
	return &Expr{Op: Not, Kids: []*Expr{kid}}, nil
}

func (p *parser) group(open Token) (*Expr, error) {
	inner, err := p.or()
	if err != nil {
		return nil, err
	}
	if p.take().Kind != TokenClose {
		return nil, p.fault(UnclosedGroup, open, `Close it, or put the term in quotes, as in "(x", to search for a parenthesis.`, "the parenthesis is never closed")
	}
	return inner, nil
}

// leaf makes a term of a token, or an OR of terms where it lists several languages.
func (p *parser) leaf(t Token) (*Expr, error) {
	var result *Expr
	for _, choice := range Choices(t) {
		if len(p.terms) >= MaxTerms {
			return nil, tooManyTerms(p.src, t.At)
		}
		term, err := p.term(choice)
		if err != nil {
			return nil, err
		}
		term.Positive = p.nots == 0 && !t.Negated
		term.At = t.At
		result = join(Or, result, &Expr{Op: Leaf, Term: len(p.terms)})
		p.terms = append(p.terms, term)
		if term.Qualified == nil {
			continue
		}
		owner, err := ownerTerm(term.Qualified, p.exactCase)
		if err != nil {
			return nil, p.badRegex(t, err)
		}
		owner.At = t.At
		result = join(And, result, &Expr{Op: Leaf, Term: len(p.terms)})
		p.terms = append(p.terms, owner)
	}
	if t.Negated {
		return &Expr{Op: Not, Kids: []*Expr{result}}, nil
	}
	return result, nil
}

func (p *parser) term(t Token) (Term, error) {
	switch {
	case t.Value == "" && t.Qualifier == "":
		return Term{}, p.nothingToSearch(t.At)
	case t.Value == "":
		return Term{}, p.fault(MissingValue, t, fmt.Sprintf(`Put the value right after the colon, or write "%s:" to search for that text.`, t.Qualifier),
			"%s: has no value", t.Qualifier)
	}
	switch t.Qualifier {
	case "":
		return p.patternTerm(Text, t)
	case "content":
		return p.patternTerm(Content, t)
	case "symbol", "sym":
		return p.patternTerm(Symbol, t)
	case "uses":
		if err := p.checkUsedName(t); err != nil {
			return Term{}, err
		}
		return p.patternTerm(Uses, t)
	case "path":
		return p.patternTerm(Path, t)
	case "after", "before":
		return p.dateTerm(t)
	case "ref", "rev", "branch":
		return p.refTerm(t)
	default:
		return p.nameTerm(t)
	}
}

func (p *parser) patternTerm(kind Kind, t Token) (Term, error) {
	var pattern *Pattern
	var err error
	switch {
	case t.Form == Slashed:
		p.wideClasses += WideClasses(t.Value)
		if p.wideClasses > MaxWideClasses {
			return Term{}, Invalid(p.src, t.At, `Write a class once and repeat it, as in \pL{5}.`, "the query has more than %d Unicode classes", MaxWideClasses)
		}
		pattern, err = regexPattern(t.Value, p.exactCase)
	case kind == Uses:
		pattern = usedNamePattern(t.Value)
	case t.Form == Bare && kind == Path && isGlob(t.Value):
		if pattern, err = globPattern(t.Value, p.exactCase, &p.roomForGlobs); err != nil {
			return Term{}, Invalid(p.src, t.At, "Use fewer braces beside ** and at the glob's start, or a regex.", "%v", err)
		}
	default:
		pattern = literalPattern(t.Value, p.exactCase)
		pattern.Multiline = kind == Path && strings.Contains(t.Value, "\n")
	}
	if err != nil {
		return Term{}, p.badRegex(t, err)
	}
	p.instructions += pattern.size()
	if p.instructions > MaxProgram {
		return Term{}, Invalid(p.src, t.At, "Use smaller repeat counts, or + in place of {n,m}.",
			"the query's patterns compile to more than %d instructions", MaxProgram)
	}
	if kind == Symbol {
		return symbolTerm(pattern, p.exactCase), nil
	}
	return Term{Kind: kind, Pattern: pattern}, nil
}

func regexForNameHint(t Token) string {
	if t.Qualifier == "repo" {
		return "Give the exact name, or a glob such as repo:acme/pay-*."
	}
	return "Give the exact name. Join several with OR."
}

func (p *parser) nameTerm(t Token) (Term, error) {
	if t.Form == Slashed {
		return Term{}, p.fault(RegexForName, t, regexForNameHint(t), "%s: takes no regex", t.Qualifier)
	}
	if t.isGroup() {
		return p.groupTerm(t)
	}
	name := strings.ToLower(t.Value)
	switch t.Qualifier {
	case "repo":
		return Term{Kind: Repo, Name: name}, nil
	case "org", "user":
		return Term{Kind: Org, Name: name}, nil
	case "is":
		kind := slices.Index(kindNames[:], name)
		if kind >= int(Vendored) || kind == int(Mainline) {
			return Term{Kind: Kind(kind)}, nil
		}
		return Term{}, p.fault(UnknownClass, t, "Use is:vendored, is:generated, is:test, is:fork, is:archived, is:binary, is:binary-source, is:lossy, is:cr-only, is:lfs or is:oversized.", "is: doesn't know %q", t.Value)
	default:
		language, ok := LookUpLanguage(name)
		if ok {
			return Term{Kind: Language, Name: language}, nil
		}
		return Term{}, p.fault(UnknownLanguage, t,
			`Use a name or alias from GitHub Linguist, such as lang:go, lang:c++ or lang:emacs-lisp. For an extension, use path:*.ext.`, "%q is not a known language", t.Value)
	}
}
