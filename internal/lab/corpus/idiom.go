package corpus

// idioms are kinds of line that hosted code has far more of than Go's own tree.
// Without them, weak regexes find too few matches, and cost six times what they
// do on real code. Each rate tops the generator up to the share of files that
// have such a line in 14 large open-source repositories.
//
// In a form, % is a word, ^ a capitalised word, and # a digit.
var idioms = []struct {
	perTenThousand int
	form           string
}{
	{2500, "// See https://www.%.org/%/% for the terms.\n"},
	{850, "\tthrow new ^^Exception(\"% % is %\");\n"},
	{600, "// Written by ^ ^ <%@%.com>\n"},
	{270, "\traise ^Error(%)\n"},
	{260, "// Last changed on 202#-0#-1#.\n"},
	{260, "\t%_% = %(%);  \n"},
	{240, "\t%_%_init(%);\n"},
	{5, "// Needs % v#.##.#-rc.#\n"},
}

func (w *writer) idioms() {
	for _, idiom := range idioms {
		if w.random.below(10_000) >= idiom.perTenThousand {
			continue
		}
		for _, c := range []byte(idiom.form) {
			start := len(w.out)
			switch c {
			case '%':
				w.out = append(w.out, w.model.name(&w.random)...)
			case '^':
				w.out = append(w.out, w.model.name(&w.random)...)
				w.out[start] -= 'a' - 'A'
			case '#':
				w.out = append(w.out, byte('0'+w.random.below(10)))
			default:
				w.out = append(w.out, c)
			}
		}
	}
}
