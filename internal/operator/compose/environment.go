package compose

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"

	"lodestar/internal/protocol/spec"
)

var (
	secretName   = regexp.MustCompile(`(?i)PASSW|PASSPHRASE|SECRET|TOKEN|CREDENTIAL|APIKEY|(^|_)(PASS|KEY|SALT|PW)($|_)|.PWD$|(KEY|PW|PASS)$`)
	aboutSecret  = regexp.MustCompile(`(?i)_(FILE|PATH|DIR|TTL|TIMEOUT|LENGTH)$`)
	plainWord    = regexp.MustCompile(`(?i)(^|_)(OLDPWD|(BY|COM)PASS|(SORT|CACHE|HOT|PRIMARY|FOREIGN|PARTITION|ROUTING|PUB|PUBLIC|MON)KEY)$`)
	secretItself = regexp.MustCompile(`(?i)(PASSWORD|PASSPHRASE|PASS|PWD?|PASSWD|SECRET|TOKEN|KEY|SALT)$`)
	switchValue  = regexp.MustCompile(`(?i)^([01yn]?|true|false|yes|no|on|off|null|none)$`)
	smallValue   = regexp.MustCompile(`^(.{0,2}|\d{3})$`)
	// innerPassword finds one in a URL, in the DSN of Go's MySQL driver, after a name in options or in JSON, and a private key.
	innerPassword = regexp.MustCompile(`(?i)://[^/@\s:]*:[^@\s]+@|:[^@\s]+@(tcp|unix)\(|(passw(or)?d|\bpwd|secret|token|api_?key)(=|"\s*:\s*")[^\s;&$"]|PRIVATE KEY( BLOCK)?-----`)
	// login is a variable such as NEO4J_AUTH=user/password.
	login         = regexp.MustCompile(`(?i)(^|_)AUTH=[^/:\s]+[/:][^/\s]`)
	notInVariable = regexp.MustCompile(`\W`)
	anyReference  = regexp.MustCompile(`\$\([A-Za-z_][\w.]*\)`)
)

// escapeAll keeps a command's text. Only Lodestar's own variables are filled in there, and a project that names any but PORT means it.
func escapeAll(command []string) (escaped []string) {
	for _, argument := range command {
		escaped = append(escaped, strings.ReplaceAll(argument, "$(PORT)", "$$(PORT)"))
	}
	return escaped
}

// looksSecret is false for a switch such as RANDOM_ROOT_PASSWORD=1, and a number such as MAX_TOKENS=100. Logs hide a secret's value wherever it stands.
func looksSecret(variable, value string) bool {
	isPlain := switchValue.MatchString(value) || smallValue.MatchString(value) && !secretItself.MatchString(variable)
	return login.MatchString(variable+"="+value) || secretName.MatchString(plainWord.ReplaceAllString(variable, "")) && !aboutSecret.MatchString(variable) && !isPlain
}

// resolveVariables reads every service's, since one's password may be a part of another's value.
func (p *project) resolveVariables() {
	const shortest = 6 // a shorter value may stand in a text by chance
	p.variables = map[string]types.Mapping{}
	for name := range p.Services {
		service, _ := p.withEnvFiles(name) // its conversion reports a failure
		p.variables[name] = service.Environment.ToMapping()
	}
	for _, variables := range slices.AppendSeq([]types.Mapping{p.Environment}, maps.Values(p.variables)) {
		for name, value := range variables {
			if len(value) >= shortest && looksSecret(name, value) {
				p.hidden = append(p.hidden, value)
			}
		}
	}
}

// holdsSecret reports whether a text has a password, or the value of any variable of the project's that looks like a secret.
func (p *project) holdsSecret(text string) bool {
	return innerPassword.MatchString(text) || slices.ContainsFunc(p.hidden, func(value string) bool { return strings.Contains(text, value) })
}

// environment makes secrets of the variables that look like them, since viewers can read env, and app files are committed.
func (c *conversion) environment() error {
	given := take(&c.rest.Environment)
	env := given.ToMapping()
	var hidden []string
	for _, name := range slices.Sorted(maps.Keys(given)) {
		value, set := env[name]
		switch key := "environment." + name; {
		case !set:
			c.note(key, "not kept: it has no value here")
		case name == "PORT":
			var err error
			if c.app.Port, err = strconv.Atoi(value); err != nil {
				c.note(key, "not kept: Lodestar sets it, to a number")
			}
		case spec.CheckVariable(name) != nil:
			c.note(key, "not kept: %v", spec.CheckVariable(name))
		case looksSecret(name, value) || c.holdsSecret(value):
			if spec.NamesCluster(value) {
				return fmt.Errorf("%s: it looks secret, and no cluster's name is filled in there; give each cluster's in a file under secrets", key)
			}
			c.keepSecret(name, value)
			hidden = append(hidden, name)
		case anyReference.MatchString(value):
			c.app.Env[name] = value
			c.note(key, "%s is filled in, if the app has such a variable. Write $$ for the text itself", anyReference.FindString(value))
		default:
			c.app.Env[name] = value
		}
	}
	if hidden != nil {
		c.note("environment", "these look secret, and are kept in %s: %s", path.Join(secretsDir, c.file.Metadata.Name), strings.Join(hidden, ", "))
	}
	if c.holdsSecret(strings.Join(slices.Concat(c.app.Command, c.app.Args, c.app.Health.Exec), " ")) {
		c.note("command", "it or the health check has a secret's value, which viewers can read. Have a shell take it from a variable")
	}
	return nil
}

func (c *conversion) keepSecret(variable, value string) {
	file := path.Join(secretsDir, c.file.Metadata.Name, variable)
	c.file.Spec.Secrets[variable], c.file.Secrets[variable], c.result.secrets[file] = spec.SecretSource{File: file}, value, value
}

// secretFiles puts each of Compose's secrets in a file of the container's, by way of a variable.
func (c *conversion) secretFiles() error {
	for _, use := range take(&c.rest.Secrets) {
		secret, key := c.Secrets[use.Source], "secrets."+use.Source
		variable := "SECRET_" + strings.ToUpper(notInVariable.ReplaceAllString(use.Source, "_"))
		source := spec.SecretSource{Env: secret.Environment}
		if secret.Environment == "" && secret.File != "" {
			source.File = c.written(secret.File)
		}
		if earlier, used := c.file.Spec.Secrets[variable]; used && earlier != source {
			return fmt.Errorf("%s: another secret is the variable %s too; rename one", key, variable)
		}
		_, missing := os.Stat(c.local(secret.File))
		switch {
		case source == spec.SecretSource{}:
			source.Env = variable
			c.note(key, "it is external, so apply takes it from the variable %s", variable)
		case source.Env != "":
			c.note(key, "apply takes it from the variable %s, and reads no .env", source.Env)
		case missing != nil && !spec.NamesCluster(secret.File):
			c.note(key, "%s is not there, and apply needs it", secret.File)
		}
		c.file.Spec.Secrets[variable], c.file.Secrets[variable] = source, ""
		c.app.Files[cleanPath(under("/run/secrets", cmp.Or(take(&use.Target), use.Source)))] = spec.File{Text: "$(" + variable + ")"}
		c.note("secrets", "each is a variable too, and its file has no last line ending")
		use.Source = ""
		c.noteRest(key, use)
	}
	return nil
}

func under(dir, name string) string {
	if path.IsAbs(name) {
		return name
	}
	return path.Join(dir, name)
}

func (c *conversion) configs() error {
	for _, use := range take(&c.rest.Configs) {
		config, key := c.Configs[use.Source], "configs."+use.Source
		target := cleanPath(under("/", cmp.Or(take(&use.Target), use.Source)))
		switch {
		case bool(config.External):
			return fmt.Errorf("%s: it is external; give it a file", key)
		case config.File != "":
			if err := c.addFile(key, config.File, target); err != nil {
				return err
			}
		default:
			c.app.Files[target] = spec.File{Text: cmp.Or(config.Content, c.Environment[config.Environment])}
			c.noteText(key, c.app.Files[target].Text)
		}
		use.Source = ""
		c.noteRest(key, use)
	}
	return nil
}

// noteText looks at what goes in one of the app's files.
func (c *conversion) noteText(key, text string) {
	for _, found := range anyReference.FindAllString(text, -1) {
		if name := strings.Trim(found, "$()"); name == strings.ToUpper(name) {
			c.note(key, "%s in it is filled in, if the app has such a variable. Write $$ for the text itself", found)
		}
	}
	if strings.Contains(text, "PRIVATE KEY-----") || c.holdsSecret(text) {
		c.note(key, "it seems to hold a secret, which viewers can read. Put that under secrets, and $(NAME) in its place")
	}
}
