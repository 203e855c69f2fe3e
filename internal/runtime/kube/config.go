package kube

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lodestar/internal/platform/yamlfile"
)

// kubeconfig is the part of that format that needs no other program.
type kubeconfig struct {
	CurrentContext string `json:"current-context"`
	Contexts       []entry
	Clusters       []entry
	Users          []entry
}

// entry has the field that belongs to its list.
type entry struct {
	Name    string
	Context struct{ Cluster, User, Namespace string }
	Cluster struct {
		Server        string
		ServerName    string `json:"tls-server-name"`
		Authority     string `json:"certificate-authority"`
		AuthorityData []byte `json:"certificate-authority-data"`
		Proxy         string `json:"proxy-url"`
		Insecure      bool   `json:"insecure-skip-tls-verify"`
	}
	User struct {
		Token, TokenFile string
		Certificate      string `json:"client-certificate"`
		CertificateData  []byte `json:"client-certificate-data"`
		Key              string `json:"client-key"`
		KeyData          []byte `json:"client-key-data"`
		Exec             any
		AuthProvider     any `json:"auth-provider"`
		As               string
	}
}

func find(entries []entry, kind, name string) (entry, error) {
	for _, e := range entries {
		if e.Name == name {
			return e, nil
		}
	}
	return entry{}, fmt.Errorf("it has no %s named %q", kind, name)
}

// connection is what a kubeconfig's current context says.
type connection struct {
	// written is the time of the kubeconfig that it was made from.
	written                  time.Time
	server, namespace, token string
	http                     *http.Client
}

func connect(path string) (*connection, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var config kubeconfig
	if err := yamlfile.DecodeAsJSON(text, &config); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	c, err := config.connect(filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func (k kubeconfig) connect(dir string) (*connection, error) {
	current, err := find(k.Contexts, "context", k.CurrentContext)
	if err != nil {
		return nil, err
	}
	inClusters, clusterErr := find(k.Clusters, "cluster", current.Context.Cluster)
	inUsers, userErr := find(k.Users, "user", current.Context.User)
	cluster, user := inClusters.Cluster, inUsers.User
	switch {
	case clusterErr != nil || userErr != nil:
		return nil, cmp.Or(clusterErr, userErr)
	case user.Exec != nil || user.AuthProvider != nil || user.As != "":
		return nil, errors.New("the agent runs no credential plugin and impersonates nobody; give the user a token or a client certificate")
	case cluster.Insecure || !strings.HasPrefix(cluster.Server, "https://"):
		return nil, errors.New("the agent sends secrets only to a server that it can verify; give an https address and its certificate-authority")
	}
	load := func(data []byte, name string) []byte {
		if len(data) > 0 || name == "" || err != nil {
			return data
		}
		if !filepath.IsAbs(name) {
			name = filepath.Join(dir, name)
		}
		data, err = os.ReadFile(name)
		return data
	}
	authority, token := load(cluster.AuthorityData, cluster.Authority), load([]byte(user.Token), user.TokenFile)
	certificate, key := load(user.CertificateData, user.Certificate), load(user.KeyData, user.Key)
	if err != nil {
		return nil, err
	}
	secure := &tls.Config{ServerName: cluster.ServerName}
	if len(authority) > 0 {
		secure.RootCAs = x509.NewCertPool()
		if !secure.RootCAs.AppendCertsFromPEM(authority) {
			return nil, errors.New("certificate-authority holds no certificate")
		}
	}
	if len(certificate) > 0 {
		pair, err := tls.X509KeyPair(certificate, key)
		if err != nil {
			return nil, err
		}
		secure.Certificates = []tls.Certificate{pair}
	}
	transport := &http.Transport{TLSClientConfig: secure, IdleConnTimeout: time.Minute, MaxIdleConnsPerHost: 8}
	if cluster.Proxy != "" {
		proxy, err := url.Parse(cluster.Proxy)
		if err != nil || !slices.Contains([]string{"http", "https", "socks5"}, proxy.Scheme) {
			return nil, errors.New("proxy-url must be an http, https or socks5 address") // it may hold a password
		}
		transport.Proxy = http.ProxyURL(proxy)
	}
	return &connection{
		server: strings.TrimSuffix(cluster.Server, "/"), namespace: cmp.Or(current.Context.Namespace, "default"), token: strings.TrimSpace(string(token)),
		http: &http.Client{Transport: transport, Timeout: requestTimeout},
	}, nil
}
