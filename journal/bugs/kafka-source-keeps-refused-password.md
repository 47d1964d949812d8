# A source never read mended credentials

Found by a model reading public bug reports. A node started while the file behind `config.providers` held an old password. After the file was mended, the source still failed to log in.

**Cause.** A client resolves its settings once. `Feed` made new admin clients only after a time-out. It now does so after any failure.

Test: `KafkaSourceTest.aPasswordThatIsMendedInItsFileIsReadAgain`.
