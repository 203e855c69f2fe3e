package kube

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
)

var rolesUnread = regexp.MustCompile(`\[-\](informer-sync|poststarthook/rbac/bootstrap-roles) `)

// checkRoles is ErrUnavailable while a server that is starting has yet to read its roles. It refuses every account
// meanwhile: at first even the list of its versions, which all may read, and then it says so if asked whether it is ready.
func (c *Client) checkRoles(ctx context.Context) error {
	_, err := c.send(ctx, http.MethodGet, "/api", nil)
	if errors.Is(err, ErrForbidden) {
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	_, err = c.send(ctx, http.MethodGet, "/readyz", plainText{})
	if r, _ := errors.AsType[refusal](err); r.lacksRoles {
		return fmt.Errorf("%w: it has yet to read its roles", ErrUnavailable)
	} else if r.Is(ErrUnavailable) {
		return r
	}
	return nil
}

// plainText stands for the body of a read whose answer is no object, so that its failure says nothing of the connection.
type plainText struct{}
