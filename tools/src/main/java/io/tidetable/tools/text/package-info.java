/** What the tools say to their user: results and progress. */
package io.tidetable.tools.text;
