package identity

// SignedIn is the principal that every user has.
const SignedIn = "signed-in"

// Caller is who asks. The zero value is anonymous.
type Caller struct {
	Admin bool
	User  string
	// PushOwners is set for a token that pushes to these owners, and reads nothing.
	PushOwners []string
}

// PrincipalsOf takes what View.TeamsOf returns.
func PrincipalsOf(user string, teams []string) []string { return append(teams, "user:"+user, SignedIn) }
