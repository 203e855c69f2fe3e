# Sign-on failed with ordinary providers, and a typo shut everyone out

**Found by** a reading of the documents of Okta, Entra ID and Keycloak. Each was shown on a mock, and the first also at the package oidc-provider. None of the three was at hand, so the fixes were tried on mocks, and the first at that package too.

| Assumed | Now |
|---|---|
| The groups are in the ID token | Otherwise the ground asks UserInfo, and compares the subject |
| No groups means no role | An absent claim and Entra ID's overage each have their message |
| An address is verified, or useless | The sign-on's audit entry has the unverified one |
| The device flow has no PKCE | It is used after `invalid_request`. To send it always could break a provider that works |
| Every poll is answered | A request has 10 s. After silence, 429 or 5xx, polling goes on at half the rate |
| The admin types it right | A changed provider is tried with a device code, before any session ends |

**Left.** A wrong `--groups-claim` still ends every session, since only a sign-on could show it. An admin's token always remains.

**Tests.** `TestSingleSignOn` and `TestTheDeviceFlowEndsOnlyAtTheProvidersOwnRefusal`.
