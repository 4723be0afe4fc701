# The Dockerfile could not install the package

**Found by** an independent model that followed the manual as a new operator.

**Symptom.** After the Dockerfile's `useradd --uid 1000`, the package's `postinst` exited with 1, so no image could be built.

**Cause.** `adduser --system` refuses an existing account whose id is outside the system range.

**Fix.** `postinst` creates the account only if it is missing. No container engine has run the Dockerfile.

**Test.** `test_package_is_configured_after_the_useradd_of_the_dockerfile`.
