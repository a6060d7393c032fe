package wire

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Public serves a ServeMux pattern to clients whose bearer token has the scope.
func (s *Server) Public(pattern string, scope auth.Scope, fn func(http.ResponseWriter, *http.Request) error) {
	s.public[pattern] = scope
	if scope == auth.None {
		s.handle(pattern, fn)
		return
	}
	s.handle(pattern, func(w http.ResponseWriter, r *http.Request) error {
		scope := scope.ForPass(s.config.Now(), r.PathValue("pass"))
		if r.URL.Path == auth.RevokedPath && s.TellOfRevoked != nil {
			s.TellOfRevoked(w.Header(), r)
		}
		bearer, err := s.authorize(r, scope)
		if err != nil {
			return err
		}
		release, err := s.admit(r, scope, bearer)
		if err != nil {
			return Errorf(http.StatusUnauthorized, "%w", err)
		}
		defer release()
		metrics := r.URL.Path == "/metrics"
		// What a revoked node knows goes stale. A buffer still takes frames, to pass on with its next certificate.
		if err := s.identity.Revoked(); err != nil && scope != auth.Write && !metrics {
			return Errorf(http.StatusServiceUnavailable, "%w", err)
		}
		// Frames, run control and the admin's commands never wait for readers.
		if scope == auth.Read || scope == auth.Process {
			a := account{bearer.Name, ordinary}
			if metrics {
				a.kind = monitoring
			}
			if err := s.limit(w, a, 0); err != nil {
				return err
			}
		} else {
			if scope == auth.Write {
				w.(*response).visitor.vouch()
			}
			w.(*response).visitor.leave()
		}
		return fn(w, r.WithContext(context.WithValue(r.Context(), bearerKey{}, bearer.Name)))
	})
}

// PublicRoutes gives the patterns that Public has been called with, and their scopes.
func (s *Server) PublicRoutes() map[string]auth.Scope { return s.public }

type bearerKey struct{}

// Bearer names whose token a request has: token:NAME, or user:SUBJECT for an issuer's.
func Bearer(r *http.Request) string {
	name, _ := r.Context().Value(bearerKey{}).(string)
	return name
}

// Signer signs with the key in the admin's token of a request. It returns a 403 error if there is none.
func Signer(r *http.Request) (auth.AdminSigner, error) {
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	sign, err := auth.SignerOf(strings.TrimSpace(token))
	if err != nil {
		return nil, Errorf(http.StatusForbidden, "%w", err)
	}
	return sign, nil
}

// Allows is for a request that reaches beyond its own path or scope. It returns a 401 or 403 error unless its token has a scope at a path.
func (s *Server) Allows(r *http.Request, scope auth.Scope, path string) error {
	_, err := s.authorizeAt(r, scope, path)
	return err
}

// authorize returns a 401, 403 or 503 error unless the request's bearer token has the scope.
func (s *Server) authorize(r *http.Request, scope auth.Scope) (auth.Credential, error) {
	return s.authorizeAt(r, scope, r.URL.Path)
}

func (s *Server) authorizeAt(r *http.Request, scope auth.Scope, path string) (auth.Credential, error) {
	authorization := r.Header.Get("Authorization")
	if authorization == "" && scope == auth.Read { // XRootD's tools cannot set the header, and put its value in the address
		authorization = r.URL.Query().Get("authz")
	}
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return auth.Credential{}, Errorf(http.StatusUnauthorized, "this needs the header Authorization: Bearer TOKEN")
	}
	bearer, err := s.tokens.Check(r.Context(), strings.TrimSpace(token), scope, path)
	switch {
	case errors.Is(err, auth.ErrOutOfScope):
		return bearer, Errorf(http.StatusForbidden, "%w", err)
	case errors.Is(err, auth.ErrIssuerAway):
		return bearer, Errorf(http.StatusServiceUnavailable, "%w", err)
	case err != nil:
		return bearer, Errorf(http.StatusUnauthorized, "%w", err)
	}
	if err := s.identity.Doubt(bearer); err != nil {
		return bearer, Errorf(http.StatusServiceUnavailable, "%w", err)
	}
	return bearer, nil
}

// admit refuses a static token that is revoked, and closes the request's
// connection if the token is revoked before release is called.
func (s *Server) admit(r *http.Request, scope auth.Scope, bearer auth.Credential) (release func(), err error) {
	if !strings.HasPrefix(bearer.Name, auth.TokenPrefix) {
		return func() {}, nil // an issuer's token expires instead
	}
	conn := r.Context().Value(connKey{}).(net.Conn)
	return s.identity.Revocations.Admit(func() {
		if scope != auth.Admin { // that request may be the revocation itself
			conn.Close()
		}
	}, bearer)
}
