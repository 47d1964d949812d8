/** What the commands that talk to a cluster share: their options, their client and their output. */
package io.tidetable.cli.command;
