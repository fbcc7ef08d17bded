package api

const (
	// HostUserPrefix begins the name of each user who signs in at a provider. The provider's id for them follows.
	HostUserPrefix = "host:"
	// LinkedUserPrefix does so if that is an OIDC provider, and not the code host. Their subject follows.
	LinkedUserPrefix = HostUserPrefix + "oidc:"
	// RosterTeam holds those users who may use Spur. The others' tokens, sessions and JWTs are refused.
	RosterTeam = "host/accounts"
)

// SignInOffer tells the web page how users sign in.
type SignInOffer struct {
	// Provider is its name, such as "Gitea".
	Provider string `json:"provider"`
	// PublicURL is Spur's own. A sign-in works only from a page there.
	PublicURL string `json:"public_url"`
}

// SignInStart is the answer of POST /api/v1/session/start.
type SignInStart struct {
	// URL is the provider's page.
	URL string `json:"url"`
	// Pending goes into the SignInRequest, within ten minutes.
	Pending string `json:"pending"`
}

// SignInRequest is the body of POST /api/v1/session. It has either a Token or all the rest.
type SignInRequest struct {
	Token string `json:"token,omitempty"`
	// Code and State are those with which the provider sent the user back.
	Code    string `json:"code,omitempty"`
	State   string `json:"state,omitempty"`
	Pending string `json:"pending,omitempty"`
}

// OwnTokenRequest is the body of POST /api/v1/me/tokens.
type OwnTokenRequest struct {
	// Label says what the token is for.
	Label string `json:"label"`
	// Days is at most 90. Zero means 30.
	Days int `json:"days,omitzero"`
}

// ConsentRequest is the body of POST /api/v1/consent.
type ConsentRequest struct {
	// Query is that of the URL with which a program sent the user to /oauth/authorize.
	Query string `json:"query"`
	Allow bool   `json:"allow"`
}

// Consent is its answer.
type Consent struct {
	// Client is what the program calls itself, and Redirect is where it receives its answer.
	Client   string `json:"client"`
	Redirect string `json:"redirect"`
	// URL gives the program that answer: a code, or a denial.
	URL string `json:"url"`
}
