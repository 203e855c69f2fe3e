package config

// ReplicaURLs are where the site's replicas serve its other members.
func (n Node) ReplicaURLs() (urls []string) {
	for _, address := range n.Replicas {
		urls = append(urls, "https://"+address.Plus(ContentPort).String())
	}
	return urls
}
