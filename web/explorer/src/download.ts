/** A browser may read the URL some time after the click. */
const URL_LIFETIME_MS = 60_000;

/** Makes the browser save the JSON `text` as `fileName`. */
export function downloadJson(fileName: string, text: string): void {
  const link = document.createElement('a');
  link.href = URL.createObjectURL(new Blob([text], { type: 'application/json' }));
  link.download = fileName;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), URL_LIFETIME_MS);
}
