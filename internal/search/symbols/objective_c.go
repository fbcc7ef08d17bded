package symbols

// readObjectiveCKeyword reads what follows an @.
func (s *cScope) readObjectiveCKeyword() {
	s.next()
	if s.is("end") {
		s.inProtocol = false
	}
	if s.is("interface") || s.is("implementation") || s.is("protocol") {
		s.next()
		c := s.peek()
		s.inProtocol = s.follows("protocol") && s.kind == word && c != ';' && c != ','
		if c != ';' && c != ',' && c != '(' { // not a forward declaration or a category
			s.define(s.token, Type)
		}
	}
	s.reset()
}

// readObjectiveCMethod records the first part of a method's selector.
func (s *cScope) readObjectiveCMethod() {
	s.next()
	s.skipGroup()
	s.next()
	s.reset()
	name := s.token
	skipToBody(s.lexer)
	if s.kind == '{' || s.inProtocol {
		s.define(name, Function)
	}
}
