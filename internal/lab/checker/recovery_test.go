package checker

import (
	"net/http"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestOnlyARecoveryExcusesAnEndedToken(t *testing.T) {
	unauthenticated := &contract.Refusal{Status: http.StatusUnauthorized, Code: "unauthenticated", Hint: "hint"}
	notFound := &contract.Refusal{Status: http.StatusNotFound, Code: "not_found", Hint: "hint"}
	recoverDuring := func(s *story, endsTokens bool, calls func()) {
		began := s.call().Start
		calls()
		s.events = append(s.events, event{Recovery: &recovery{window: window{began, s.call().End}, EndsTokens: endsTokens}})
	}
	for endsTokens, broken := range map[bool][]Rule{true: nil, false: {RuleForm}} {
		s := newStory()
		recoverDuring(s, endsTokens, func() { s.read(read{}).Refusal = unauthenticated })
		s.requireBroken(t, broken...)
	}

	s := newStory()
	recoverDuring(s, true, func() {})
	s.read(read{}).Refusal = unauthenticated
	s.requireBroken(t, RuleForm)

	s = newStory()
	s.write(write{Kind: writeToken, Name: "visitor", Token: 1})
	recoverDuring(s, true, func() {})
	s.read(read{User: "visitor", Name: "ns/absent", Token: 1}).Refusal = notFound
	s.requireBroken(t, RuleToken)
}
