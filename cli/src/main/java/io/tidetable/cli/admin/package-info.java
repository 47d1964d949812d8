/** The commands that inspect and steer a running cluster. */
package io.tidetable.cli.admin;
