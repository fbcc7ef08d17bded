package query

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// Parse parses a query. Its errors are *api.Error, with the code invalid_query.
func Parse(src string) (*Query, error) {
	q, err := parse(src)
	if err != nil {
		return nil, withSuggestion(src, err)
	}
	return q, nil
}

// parse is Parse without the work of finding a suggestion. Its errors are *refusal.
func parse(src string) (*Query, error) {
	if len(src) > MaxLength {
		return nil, tooLong(src)
	}
	if !utf8.ValidString(src) {
		return nil, invalid(src, firstInvalid(src), `Send the query as UTF-8. /\x{FFFD}/ finds a file's invalid bytes.`, "the query is not UTF-8")
	}
	tokens, err := lex(src)
	if err != nil {
		return nil, err
	}
	p := parser{src: src, all: tokens, tokens: tokens}
	if err := p.readCase(); err != nil {
		return nil, err
	}
	root, err := p.or()
	if err != nil {
		return nil, err
	}
	if root == nil {
		return nil, p.nothingToSearch(0)
	}
	return &Query{Terms: p.terms, Root: root, source: src, tokens: tokens}, nil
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
// a part that holds only case:, which is a setting and not a term.
type parser struct {
	src string
	// tokens are those of all that have yet to be taken.
	all, tokens []token
	terms       []Term
	exactCase   bool
	depth       int
	nots        int
	program     int
	wide        int
}

// readCase runs first, since case: applies to the terms before it too.
func (p *parser) readCase() error {
	seen := false
	for i, t := range p.tokens {
		if t.kind != tokenCase {
			continue
		}
		if t.negated || i > 0 && p.tokens[i-1].kind == tokenNot {
			return invalid(p.src, t.at, "Leave it out to ignore case.", "case: can't be negated").mend(p.without(t))
		}
		if t.value != "yes" && t.value != "no" {
			return invalid(p.src, t.at, "Write case:yes for exact case, or put the word in quotes to search for it.", "case: takes yes or no").
				mend(p.likelyCase(t))
		}
		if seen && p.exactCase != (t.value == "yes") {
			return invalid(p.src, t.at, "case: applies to the whole query. Use /(?-i)Regex/ for exact case in one term.", "case:yes and case:no are both given")
		}
		seen, p.exactCase = true, t.value == "yes"
	}
	return nil
}

func (p *parser) take() token {
	t := p.tokens[0]
	if t.kind != tokenEnd {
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
		if p.tokens[0].kind != tokenOr {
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
		switch p.tokens[0].kind {
		case tokenEnd, tokenClose, tokenOr:
			return result, nil
		case tokenAnd:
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
	switch t := p.take(); t.kind {
	case tokenTerm:
		return p.leaf(t)
	case tokenCase:
		return nil, nil
	case tokenNot, tokenOpen:
		if p.depth == MaxDepth {
			return nil, tooDeep(p.src, t.at)
		}
		p.depth++
		defer func() { p.depth-- }()
		if t.kind == tokenNot {
			return p.not(t)
		}
		return p.group(t)
	case tokenAnd, tokenOr:
		return nil, invalid(p.src, t.at, fmt.Sprintf(`Put a term on each side of it, or write "%s" to search for the word.`, t.value),
			"%s has no term before it", t.value).mend(edit{t.at, t.end, ""})
	default:
		if strings.TrimSpace(p.src) == "" {
			return nil, p.nothingToSearch(t.at)
		}
		return nil, invalid(p.src, t.at, "Add a term, or put the operator or parenthesis in quotes to search for it.", "a term is missing").
			mend(p.danglingOperator(t))
	}
}

func (p *parser) nothingToSearch(at int) error {
	return invalid(p.src, at, `Give a word, a "quoted phrase", a /regex/ or a qualifier such as path:main.go.`, "there is nothing to search for")
}

func (p *parser) not(t token) (*Expr, error) {
	p.nots++
	kid, err := p.unary()
	p.nots--
	if err != nil {
		return nil, err
	}
	if kid == nil {
		return nil, p.nothingToSearch(t.at)
	}
	return &Expr{Op: Not, Kids: []*Expr{kid}}, nil
}

func (p *parser) group(open token) (*Expr, error) {
	inner, err := p.or()
	if err != nil {
		return nil, err
	}
	if p.take().kind != tokenClose {
		return nil, invalid(p.src, open.at, `Close it, or put the term in quotes, as in "(x", to search for a parenthesis.`, "the parenthesis is never closed").
			mend(p.unclosedGroup(open))
	}
	return inner, nil
}

// leaf makes a term of a token, or an OR of terms where it lists several languages.
func (p *parser) leaf(t token) (*Expr, error) {
	var result *Expr
	for _, choice := range choices(t) {
		if len(p.terms) == MaxTerms {
			return nil, tooManyTerms(p.src, t.at)
		}
		term, err := p.term(choice)
		if err != nil {
			return nil, err
		}
		term.Positive = p.nots == 0 && !t.negated
		term.at = t.at
		result = join(Or, result, &Expr{Op: Leaf, Term: len(p.terms)})
		p.terms = append(p.terms, term)
	}
	if t.negated {
		return &Expr{Op: Not, Kids: []*Expr{result}}, nil
	}
	return result, nil
}

func (p *parser) term(t token) (Term, error) {
	switch {
	case t.value == "" && t.qualifier == "":
		return Term{}, p.nothingToSearch(t.at)
	case t.value == "":
		return Term{}, invalid(p.src, t.at, fmt.Sprintf(`Put the value right after the colon, or write "%s:" to search for that text.`, t.qualifier),
			"%s: has no value", t.qualifier).mend(p.missingValue(t))
	}
	switch t.qualifier {
	case "":
		return p.patternTerm(Text, t)
	case "content":
		return p.patternTerm(Content, t)
	case "symbol", "sym":
		return p.patternTerm(Symbol, t)
	case "path":
		return p.patternTerm(Path, t)
	default:
		return p.nameTerm(t)
	}
}

func (p *parser) patternTerm(kind Kind, t token) (Term, error) {
	var pattern *Pattern
	var err error
	switch {
	case t.form == slashed:
		p.wide += wideClasses(t.value)
		if p.wide > MaxWideClasses {
			return Term{}, invalid(p.src, t.at, `Write a class once and repeat it, as in \pL{5}.`, "the query has more than %d Unicode classes", MaxWideClasses)
		}
		pattern, err = regexPattern(t.value, p.exactCase)
	case t.form == bare && kind == Path && isGlob(t.value):
		pattern, err = globPattern(t.value, p.exactCase)
	default:
		pattern = literalPattern(t.value, p.exactCase)
	}
	if err != nil {
		return Term{}, invalidRegex(p.src, t, err)
	}
	p.program += pattern.size()
	if p.program > MaxProgram {
		return Term{}, invalid(p.src, t.at, "Use smaller repeat counts, or + in place of {n,m}.",
			"the query's patterns compile to more than %d instructions", MaxProgram)
	}
	if kind == Symbol {
		pattern.ofName()
	}
	return Term{Kind: kind, Pattern: pattern}, nil
}

func (p *parser) nameTerm(t token) (Term, error) {
	if t.form == slashed {
		return Term{}, invalid(p.src, t.at, "Give the exact name. Join several with OR.", "%s: takes no regex", t.qualifier).
			mend(namesInRegex(t))
	}
	name := strings.ToLower(t.value)
	switch t.qualifier {
	case "repo":
		return Term{Kind: Repo, Name: name}, nil
	case "org", "user":
		return Term{Kind: Org, Name: name}, nil
	case "is":
		if kind := slices.Index(kindNames[:], name); kind >= int(Vendored) {
			return Term{Kind: Kind(kind)}, nil
		}
		return Term{}, invalid(p.src, t.at, "Use is:vendored, is:generated, is:test, is:fork, is:archived, is:binary, is:binary-source, is:lossy or is:cr-only.", "is: doesn't know %q", t.value).
			mend(p.likelyClass(t))
	default:
		if language, ok := LookUpLanguage(name); ok {
			return Term{Kind: Language, Name: language}, nil
		}
		return Term{}, p.unknownLanguage(t)
	}
}
