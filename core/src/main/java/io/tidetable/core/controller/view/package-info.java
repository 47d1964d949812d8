/** Adds up what the members report of the job, for the status. */
package io.tidetable.core.controller.view;
