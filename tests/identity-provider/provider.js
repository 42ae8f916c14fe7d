// A real OpenID provider, for tests/test_identity_provider.py: node provider.js PORT FOLDER KEY...
//
// It publishes the named keys, and signs with the first. FOLDER keeps them from one start to the next. A name begins with
// the key's algorithm, as in RS256-old. Its access tokens are JWTs for the audience in the parameter `resource`.

import { createPrivateKey, generateKeyPairSync } from "node:crypto";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import Provider from "oidc-provider";

const [port, folder, ...names] = process.argv.slice(2);
/** The claim `cutwater` of each user and service. */
const SUBJECTS = { ann: "tenant:acme", ingest: "source:infra" };
const KEY_TYPES = { RS256: ["rsa", { modulusLength: 2048 }], ES256: ["ec", { namedCurve: "P-256" }], EdDSA: ["ed25519"] };

function key(kid) {
  const [alg, path] = [kid.split("-")[0], `${folder}/${kid}.pem`];
  if (!existsSync(path)) {
    // Node 20 can deadlock if it collects the job that generated a key while it exports that key as a JWK.
    const [type, options] = KEY_TYPES[alg];
    const privateKeyEncoding = { type: "pkcs8", format: "pem" };
    writeFileSync(path, generateKeyPairSync(type, { ...options, privateKeyEncoding }).privateKey);
  }
  return { ...createPrivateKey(readFileSync(path)).export({ format: "jwk" }), kid, alg, use: "sig" };
}

const keys = names.map(key);
const [{ alg, kid }] = keys;
const provider = new Provider(`http://127.0.0.1:${port}`, {
  jwks: { keys },
  clientDefaults: { id_token_signed_response_alg: alg },
  clients: [
    { client_id: "app", client_secret: "secret", redirect_uris: ["http://127.0.0.1/signed-in"] },
    { client_id: "ingest", client_secret: "secret", grant_types: ["client_credentials"], response_types: [] },
  ],
  features: {
    clientCredentials: { enabled: true },
    resourceIndicators: {
      useGrantedResource: () => true,
      getResourceServerInfo: () => ({ scope: "api", accessTokenFormat: "jwt", jwt: { sign: { alg, kid } } }),
    },
  },
  extraTokenClaims: (_, token) => ({ cutwater: SUBJECTS[token.accountId ?? token.clientId] }),
});
provider.listen(port, "127.0.0.1");
