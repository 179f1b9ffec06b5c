# N199: recover skipped the inspection of a host that was listed by its identity

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** A host had lost its data directory beside a running container, and then fell silent. With its new identity in a true inventory, 10 addresses were reissued.

**Cause.** A settled row replaced the host's answer, but only the answer said that the host needed an inspection.

**Fix.** While a closure is unreleased, answers to rounds carry that flag too, and epochs keep it in an extension key. Such a row replaces no answer. That needs the host and its round's coordinator to run this release.

**Test.** `TestReleaseWaitsForASilentHostThatIsListedByItsIdentity`.

**Cost.** One optional field and one extension key. A host whose last answer had the flag must run again.
