package checker

import (
	"net/http"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestOnlyARecoveryExcusesAnEndedToken(t *testing.T) {
	unauthenticated := &contract.Refusal{Status: http.StatusUnauthorized, Code: "unauthenticated", Hint: "hint"}
	notFound := &contract.Refusal{Status: http.StatusNotFound, Code: "not_found", Hint: "hint"}
	recoverDuring := func(s *story, calls func()) {
		began := s.call().Start
		calls()
		s.events = append(s.events, event{Recovery: &recovery{window: window{began, s.call().End}}})
	}
	s := newStory()
	recoverDuring(s, func() { s.read(read{}).Refusal = unauthenticated })
	s.requireBroken(t)

	s = newStory()
	recoverDuring(s, func() {})
	s.read(read{}).Refusal = unauthenticated
	s.requireBroken(t, RuleForm)

	s = newStory()
	s.write(write{Kind: writeToken, Name: "visitor", Token: 1})
	recoverDuring(s, func() {})
	s.read(read{User: "visitor", Name: "ns/absent", Token: 1}).Refusal = notFound
	s.requireBroken(t, RuleToken)
}
