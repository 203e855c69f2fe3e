// The flows come from the repository, so there is no editor.
process.env.BROKER_PASSWORD = require('fs').readFileSync('/run/secrets/password', 'utf8').trim();

module.exports = {
  uiPort: 1880,
  httpAdminRoot: false,
  credentialSecret: false,
  contextStorage: {default: {module: 'localfilesystem', config: {flushInterval: 1}}},
};
